# A user's `stop` just before the move's own aborted QEMU

**Fixed.** Cost: [a few milliseconds of blackout](../../decisions/stop-before-the-save.md#cost).

Found by an independent tester, on QEMU 10.0, after 5 to 25 moves.

**How it showed.** QEMU aborted at a write to a disk that it had let go of, before the state was kept. The VM was lost.

**Cause.** A `stop` lets go of QEMU's big lock while it waits for the vCPUs. The migration's thread then found a VM that counted as stopped, saved it, and let go of the disks. The `stop` went on, and its virtio disk served a last write. That order is inferred from QEMU's source.

**Fix.** [The adapter stops the guest itself](../../decisions/stop-before-the-save.md), on the thread that runs every other stop, before the migration begins. To refuse `stop` sooner would have left the stops that a full disk or a debugger causes. Another tester did lose a VM by a full disk in that moment.

**Test.** `test_no_stop_or_cont_gets_into_the_save`.
