# A test's planted delay fell on a copy that nobody waited for

**Fixed.** Cost: none. The test was wrong, and the product is unchanged.

Found by CI: `test_slow_hashing` failed once under AddressSanitizer, with a move of 225 ms in which no fault had waited for the planted 2 s.

**Cause.** Bulk's first frame leaves at once, whatever the cap, and it was of the page that the guest read first. When that frame was late, an urgent lane took the chunk again, and the delay fell on hashing that copy. The first copy then arrived, the move ended, and `explain` was right that no fault had waited.
Holding bulk at a relay gave the same result in all 4 runs in which bulk had begun with that chunk, and in none of the other 8.

**Fix.** The VM is twice as large, and its guest reads the upper half, so it has as many faults as before. What is asserted is unchanged.

**Wrong guesses.** That the delay had never fired, since bulk lanes had stood in for urgent ones: no pause begins without an urgent lane, and the log had five up. That blocks were not hashed since precopy was unacknowledged: such a pass does not end. 368 plain repeats did not meet the race.

**Test.** `test_slow_hashing_while_bulk_is_late`.
