# A completed move was shown as under way again

**Fixed.** Cost: none.

Found by an independent tester. The destination's first VMM was stalled through its agent's restart, and a second took the VM. When the first went on, `status` fell from `completed` to precopy, and `cancel` said that its request stood.

**Cause.** A returning ledger was ended only if the VM had stayed, and any live attempt was shown in preference to the disk.

**Fix.** It is discarded at once if another attempt has completed, and is neither shown nor given orders meanwhile.

**Tests.** `test_an_attempt_that_returns_late_does_not_undo_an_arrival` and `Admission.ALateVmmIsDiscardedIfAnotherHasTakenTheVm`.
