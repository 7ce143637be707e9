# A completed move was shown as under way again

**Fixed.** Cost: none.

Found by an independent tester. The destination's first VMM was stalled through its agent's restart, and a second took the VM. When the first went on, `status` fell from `completed` to precopy, and `cancel` said that its request stood.

**Cause.** A returning ledger was ended only if the VM had stayed, and any live attempt was shown in preference to the disk.

**Fix.** It is discarded once another attempt owns the VM, has completed or has lost it, and is neither shown nor given orders meanwhile.

**The first fix** looked only for a completion, and only as the VMM returned. A second tester had the later attempt lose the VM: the first then overwrote `lost` with `failed`, and `take-over` ran its stale copy.
The second fix still let it overwrite the other's open record. Now it writes nothing there, and `take-over` is refused while the disk tells of another attempt that may have run.

**Tests.** `test_an_attempt_that_returns_late_does_not_undo_an_arrival`, `test_a_loaded_attempt_that_returns_late_is_discarded`, `test_an_attempt_that_returns_late_does_not_speak_for_one_that_may_have_run` and `Admission.ALateVmmIsDiscardedIfAnotherHasTakenTheVm`.
