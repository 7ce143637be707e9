# `status` does not tell of a VM that has arrived stopped

**Open.** No cure was tried in code.

Found by the audit, as part of [the `cont` that took the disks](bug-cont-took-the-disks.md).

**How it shows.** Under `pageferry run`, another process holds the disk's lock for over 5 s at the handover. The move says `completed`, and only QEMU's stderr says that the VM stands still. Nothing is lost: `cont` runs it once the lock is free.

**Cause.** The callback `resume` can only succeed or fail. A cure needs a way through the C API and the VMM's socket to say more.

**Not chosen.** Failing that resume would keep the move open for as long as the lock is held, and the source's QEMU alive.

**Test.** `test_status_tells_of_a_vm_that_has_arrived_stopped` is expected to fail.
