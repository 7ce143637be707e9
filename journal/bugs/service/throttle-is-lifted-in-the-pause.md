# A throttle's `lift` is called while the VM is paused

**Open.** No cure was tried yet.

Found by an independent tester. A throttled VM is paused, the move is cancelled, and the first `resume` fails. `lift` comes before the next `resume`, though `pageferry.h` says "never while the VM is paused".

**Cause.** `AttachedVm::take_note` tells the throttle of a resume whether or not that has succeeded.

**What is left to try.** To tell it only of a success would be worse: if every resume fails and the VMM's user starts the VM, it would stay throttled. So `pageferry_note_running` has to lead to the lift too, on the callbacks' thread, and not after a later pause.

**Test.** `test_a_throttle_is_lifted_only_after_a_resume_that_succeeds` is expected to fail.
