# A VM that was left paused could be overlooked, or go unnoticed

**Fixed.** Cost: one more field in a status. A drain also names such a VM if an operator has ended it on purpose.

Found by an independent tester of the operator's side.

**How it showed.** `cancel` exited with 0 though the VM was `STILL PAUSED`, and such an ending paused no rollout. When that VMM then died, `status` said for ever that the VM was still there, and the drain succeeded.

**Cause.** `cancelled` was taken to mean that the VM runs on, and nothing looked at the VMM after the ending.

**Fix.** `cancel` exits with 15, and the rollout pauses. `status` says `GONE` once the kernel says so. A drain notes the VM as perhaps lost, and hides that while its VMM is there. It drops the note once the VM runs. That last part leaves out libvirt's domains, whose reports do not say that they are still paused.

**Tests.** [test_outdated_fates.py](../../../tests/reporting/test_outdated_fates.py), `Rollout.PausesForAVmThatACancelHasLeftPaused`, `Fate.AVmThatWasLeftPausedIsLostIfItsVmmGoesBeforeItIsResumed`.
