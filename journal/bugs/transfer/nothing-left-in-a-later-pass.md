# Every pass but the first said that nothing was left of it

**Fixed.** Cost: none.

Found by ourselves, when we drew the README's report again. A second pass sent 840 MiB in 1.5 s, and all that time `remaining_bytes`, its metric and the report's "Left in the pass" stood at about 0. The progress leapt to the pass's end as it began.

**Cause.** The first pass sweeps memory twice, the second time for what it has deferred. Every later pass was counted as such a second sweep, of a share that is empty.
Our first guess was wrong: that these were the many short passes which follow a writer through memory. Random writers showed it too.

**Fix.** A sweep is a second one only if something was deferred. No decision rests on the figure.

**Test.** `TwoPagesTest.ALaterPassHasLeftWhatItHasNotSwept`.
