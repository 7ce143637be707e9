# The guest's clock lost the time of the disks' flush

**Fixed.**

**How it showed.** With a flush of 2 s in the pause, kvmclock was 2.03 to 2.05 s behind after a move, and 0.004 s after QEMU's own migration.

**Cause.** The adapter [gives `stop` before the save](../../decisions/stop-before-the-save.md). QEMU reads kvmclock as the vCPUs stop, and reads it again at the save only if that stop was not a user's pause.

| option | |
| --- | --- |
| Read KVM's clock ourselves, and store it just before `migrate` | It misses whatever the save itself waits for. Not built |
| Stop the VM into another run state | All that follows the stop counts on `paused`. Not built |
| Clear the flag by which QEMU's kvmclock remembers the pause | Chosen. It lies behind the two fields that the adapter already finds. A VM that its user had paused keeps it, as in QEMU's own migration |

**Cost.** One more turn of QEMU's big lock in the pause. As under QEMU alone, the clock still stands from the save until the resume.

**Test.** `test_the_guests_clock_counts_the_time_of_the_flush`. Before the fix the clock had gone on by 0.16 s over a flush of 2 s.
