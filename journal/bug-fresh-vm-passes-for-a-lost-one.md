# A VM that was booted after a crash passed for the one that had been lost

**Fixed.** Cost: a VM counts as perhaps lost, until its source is uncordoned, if a host crashes during its move and nobody can tell how that ended.

Found by an independent tester of the operator's side.

**How it showed.** Both hosts lost power in postcopy, and the destination booted the VM afresh as it came up. The rollout counted the move as completed, and `drain` exited with 0.

**Cause.** The planner took any VM of that name for proof that the move had lost nothing.

**Fix.** A claim notes both hosts' boot ids. A VM on one that has rebooted since proves nothing.

**Test.** `Rollout.TakesNoVmThatWasBootedAfterACrashForTheOneThatWasMoving`.

**What stays.** A VM of that name on a third host is taken to have moved on, since a VM has no other identity. That is false if somebody booted it there, who then knows of the loss.
