# A drain went back and forth between two destinations that failed

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** It tried `b, c, b, c`, and never the sound `d`.

**Cause.** Only the last failure was remembered.

**Fix.** Failures are counted for each destination, and the fewest go first.

**Tests.** `Drain.GetsPastTwoDestinationsThatFail`.
