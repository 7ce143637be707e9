# A destination's `cancelled` or `failed` was open again after a restart

**Fixed.** After a reboot the host says `unknown`, since no fix can bring the ending back. Cost: none beyond [the note of what was shown](../reporting/progress-falls-on-a-retry.md). The reason may be missing.

Found by an independent tester of the handover with a disk that failed, and by the check of the promises with an old one.

**How it showed.** The destination had shown its ending, and its VMM had exited. After a restart it showed the move as under way, until an operator abandoned it. Nothing is lost, but a record that awaits its source keeps the host out of a rollout.

**Cause.** Only the VMM's ledger and the disk had the ending. The source tells it once, and a destination has no address at which to ask.

**Fix.** The note beside the sockets has that ending and its attempt, and the next agent closes the record by it.

**After a reboot.** That takes the note, and the host used to say that it waited for its VMM. No VMM survives a reboot, so each record now has the boot id under which it was saved. An open one of another boot is shown as `unknown`, unasked. The record itself stays open: the other host's word still ends it, and nothing is told to a peer on a guess. Its alert stays too, or nobody would hear of two hosts that lost power together.

Two other signs of a reboot were weighed. A missing note is one only until the record is next changed. That the VMM cannot return needs no boot id, and is what a planner is told, but a source's watch would then exit with 15 a moment before its peer said `completed`, after every restart of an agent.

**Why the ending itself cannot come back.** This host cannot know it: its disk is the same as if it had lost power in the pause, when the source may still keep the VM, and `failed` would then be [false](failed-and-then-completed.md). Nor can the source know when to repeat itself, since it has had its answer.
So destinations would have to call sources. They have no address for that, and no network has had to allow it. That was not tried.

**Test.** `test_a_destination_keeps_an_ending_that_its_disk_lacks` in [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py). Its case with a reboot demanded the lost ending, and now demands `unknown`. [test_unknown_endings.py](../../../tests/reporting/test_unknown_endings.py) has what follows that.
