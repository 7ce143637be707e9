# Tests gave `cont` before QEMU had ended its save

**Fixed.** Cost: none. The fault was in the tests.

Found by ourselves, by running the tests of QEMU with its threads made late at random for the big lock.

**How it showed.** Two cases of `test_a_monitor_cannot_run_or_reset_a_vm_that_is_not_its_own` waited in vain for the adapter to hold a `cont` back.

**Cause.** QEMU tells of a completed migration before its thread has ended, so the destination may have loaded the VM while the source's status is still `finish-migrate`. QEMU itself refuses a `cont` then, and the adapter has nothing to hold. The VM does not run, so no promise was broken.

**Fix.** The six tests that expect the source to hold a `cont` first wait for that status to pass. With the thread made 400 ms late, each failed before and passes now.
