# A second attempt's progress began below the first's, after a bad disk

**Fixed.** No VM was at risk: only the figure was wrong.

Found by [the check of the promises](../../measurements/promises-under-failure.md), once in 620 moves.

**How it showed.** Both VMMs died in the handover, when the destination had all memory and showed a progress of 1. Its agent restarted on an old disk, and after a `retry` it showed 0.775.

**Cause.** A new attempt inherits the progress and the passes from the last attempt's record, which that disk lacked. The host's note of what it had shown was still there, but raised only records that the disk had.

**Fix.** A destination's status is raised to that note each time it is written. `test_a_second_attempt_shows_no_less_than_the_first_though_the_disk_is_empty` saw 0.7 before.
