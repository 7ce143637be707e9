# A rollout named only its last loss, and one of another name named none

**Fixed.** Cost: `rollout start` under a new name can be refused once. Beyond 2 KiB, the reason only says that there are more.

Found by an independent tester of the operator's side.

**How it showed.** Two VMs were lost with one destination, and the rollout named the second. And a VM that was lost after an abort was never shown, if the next rollout had another name, as the default has after midnight.

**Cause.** Each reason replaced the last, and only a start under the same name looked whether it had been shown.

**Fix.** Reasons about a VM's fate add up until the rollout goes on, and every start looks.

**Tests.** `Rollout.NamesEachVmThatItHasLost`, `Rollout.OneOfAnotherNameDoesNotHideALossAfterAnAbort`.
