# `rollout resume` passed over a loss that no status had shown

**Fixed.** Cost: a script that resumes without asking for the status is refused once after each loss.

Found by an independent tester of the operator's tools. One cell was paused by hand, and then another paused itself for a lost VM. A `rollout resume` that was meant for the first resumed both and exited with 0, and no later status named the VM.

**Cause.** A loss counted as news only if the rollout was not running. Whoever resumes was taken to know why it had paused.

**Fix.** What has become of a VM is always news until a status or a refusal has shown it.

**Test.** `IsNotResumedOverTheLossThatPausedItUntilThatWasShown` in [rollout_test.cc](../../../src/fleet/rollout_test.cc).
