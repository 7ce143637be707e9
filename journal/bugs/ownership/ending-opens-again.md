# A destination's `cancelled` or `failed` was open again after a restart

**Partly fixed.** Cost: none beyond [the note of what was shown](../reporting/progress-falls-on-a-retry.md). The reason may be missing.

Found by an independent tester of the handover with a disk that failed, and by the check of the promises with an old one.

**How it showed.** The destination had shown its ending, and its VMM had exited. After a restart it showed the move as under way, until an operator abandoned it. Nothing is lost, but a record that awaits its source keeps the host out of a rollout.

**Cause.** Only the VMM's ledger and the disk had the ending. The source tells it once, and a destination has no address at which to ask.

**Fix.** The note beside the sockets has that ending and its attempt, and the next agent closes the record by it.

**What is left.** A reboot takes the note. The host then says that it waits, and `abandon` ends that. It names no false ending meanwhile.
No cure on this host alone is possible: its disk is the same as if it had lost power in the pause, when the source may still keep the VM, and `failed` would then be [false](failed-and-then-completed.md). Nor can the source know when to repeat itself, since it has had its answer.
So destinations would have to call sources. They have no address for that, and no network has had to allow it. That was not tried.

**Test.** `test_a_destination_keeps_an_ending_that_its_disk_lacks` in [test_endings_agree.py](../../../tests/test_endings_agree.py). Its case with a reboot is expected to fail.
