# A boot that has waited runs on a qcow2's old tables

**Open.**

Found by an independent tester, with a fence directory and qcow2 on storage where QEMU locks nothing. While the guest was stopped, a boot with `-S` was admitted elsewhere. The guest went on, wrote, flushed and ended. The other's `cont` then succeeded, and read those rows as zeros.

**Cause.** That QEMU read the tables as it opened the image. It lets go of the lock once its machine is built, and has no entry until it runs, so no run makes it stale.

**Why it does not just get an entry.** That has to be written before the lock is let go, when the agent has not admitted the boot yet. A supervisor's refused boots would fill the mark with fresh entries and push out the only copy, as in [an earlier design](half-a-mark.md). A standby on raw disks, which is sound, would be refused too. To compare marks is no cure, since a plain `cont` writes none. Nothing has been tried.

**Tests.** `test_a_boot_that_has_waited_reads_what_was_flushed_meanwhile` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
