# `status` did not tell of a VM that had arrived stopped

**Fixed.** Cost: `pageferry_note_running()` in the C API, and the field `arrived_stopped`. A watch of such a move exits with 17, where it exited with 0. The adapter's package needs the library of its own version.

Found by the audit, as part of [the `cont` that took the disks](../qemu/cont-took-the-disks.md).

**How it showed.** Under `pageferry run`, another process held the disk's lock for over 5 s at the handover. The move said `completed`, and only QEMU's stderr said that the VM stood still.

**Cause.** The callback `resume` could only succeed or fail.

**Fix.** The adapter notes it in the ledger, and takes the note back if the VM is started before the move ends. The destination puts it into the reason of its ending, which reaches a source of any version. Both hosts then say `ARRIVED STOPPED`.

**Not chosen.** To fail that resume would keep the source's QEMU alive for as long as the lock is held, and an older agent would call the VM lost.

**Tests.** `test_status_tells_of_a_vm_that_has_arrived_stopped`, `test_both_hosts_tell_of_a_vm_that_has_arrived_stopped`.
