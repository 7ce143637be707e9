# A destination's time in postcopy was negative

**Fixed.** It costs nothing.

Found by an independent tester, in 88 scrapes of `pageferry_migration_phase_seconds`, after a slow save or a second attempt.

**Cause.** It was the total less precopy and the blackout. At a destination those overlap, from the guest's stop until the state arrives.

**Fix.** It is the status's own time in postcopy. A move that needs no postcopy has none, and its last moments count as no less than zero.

**Test.** `test_the_time_in_postcopy_leaves_a_slow_save_out`.
