# A dry run blamed a sound monitor when the disks were slow

**Fixed.** No cost.

**How it showed.** In an independent test a guest wrote four disks on storage that took 10 ms for each call. The dry run said "QEMU's monitor does not answer", and the VM then moved. It also hid a real blocker.

**Cause.** The survey of disks and the question to the monitor shared 0.8 s, one after the other. The survey used all of it.

**Fix.** The question is asked beside the survey.

**Test.** `test_a_dry_run_asks_the_monitor_while_the_disks_are_slow` in `tests/qemu/test_qemu_obstacles.py`.
