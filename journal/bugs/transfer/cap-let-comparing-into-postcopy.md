# A cap on postcopy let a VM without a dirty log into postcopy

**Fixed.**

Found by an independent test.

**How it showed.** With `--max-postcopy 0s`, a VM whose memory had to be compared paused on a forecast of a few milliseconds. It got a postcopy, and `status` said `OVER THE CAP`.

**Cause.** `PostcopyCap::limit()` was at least `migration.max_blackout`, since the pause sends that much. But the pause does not wait while all memory is compared.

**Fix.** Comparing has to fit the cap itself, in the move and in a dry run. A manager's VM keeps the old limit, since its pause waits for all work.

**Cost.** A small VM that has no dirty log, or moves with `--verify`, now stays if comparing is over the cap, as a large one always did. With `0s` it always stays.

**The other option.** The pause could have waited for the comparing. That was not built: the test had seen 60 ms where 5.6 ms were forecast, so the cap would still have been missed.

**Test.** `test_a_cap_of_zero_keeps_a_vm_without_a_dirty_log_from_postcopy` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py).
