# A throttle's `lift` was called while the VM was paused

**Fixed.** Cost: a VMM whose user can start the VM after a failed `resume` has to call `pageferry_note_running()`, as its header asks, or the VM stays throttled.

Found by an independent tester. A throttled VM is paused, the move is cancelled, and the first `resume` fails. `lift` came before the next `resume`, though `pageferry.h` says "never while the VM is paused".

**Cause.** `AttachedVm::take_note` told the throttle of a resume whether or not that had succeeded.

**Fix.** It is told only of a success. That alone would be worse: if every resume fails and the VMM's user starts the VM, it would stay throttled. So `pageferry_note_running()` leads to the lift too, on the callbacks' thread, and not after a later pause.

**Tests.** `test_a_throttle_is_lifted_only_after_a_resume_that_succeeds`, and `SourceTest.AThrottleIsLiftedWhenTheUserStartsAVmThatFailedToResume`.
