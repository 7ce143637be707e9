# `abandon` was accepted, and the move still waited for it

**Fixed.** It costs nothing.

A whole run of CI failed once on a new machine: `status` still said "retry or abandon on a" straight after an `abandon`. A loop that gives the order as early as it can showed it in 1 of 30 runs.

**Cause.** A failed attempt stays on the roster for a moment after its record is written. `abandon` closes only the record, and `status` preferred the attempt.

**Fix.** Once the record of that attempt is closed, the listing shows the record.

**A wrong guess.** We took the window for the record's flush, so that the order could also be lost, and had `abandon` wait for the attempt to leave the roster. The test for that never got to its order: while the flush is held, the status says that it waits for the disk. So the record is always there first, and no wait or new refusal is needed.

**Test.** `test_abandon_shows_at_once_while_the_failed_attempt_is_clearing_up` in [test_second_attempt.py](../../../tests/handover/test_second_attempt.py) holds the attempt's thread in that moment.
