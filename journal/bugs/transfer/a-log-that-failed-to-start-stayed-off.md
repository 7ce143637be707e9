# A dirty log whose first start failed was never started again

**Fixed.** Cost: a VMM whose log never starts is asked some more times, ever more rarely.

Found by an independent tester of the core. pageferry.h says that a failed log is started again. But unless the VMM had `PAGEFERRY_UNTRACKED_WRITES`, the move tracked whole pages for good, with which a database on huge pages may never fit its downtime.

**Cause.** The source asked for the log only while it was comparing, and a failure at the very start falls back to the kernel's tracking.

**Fix.** It asks whenever it has no log.

**Test.** `test_a_log_that_failed_to_start_is_started_again` in [test_dirty_log.py](../../../tests/transfer/test_dirty_log.py).
