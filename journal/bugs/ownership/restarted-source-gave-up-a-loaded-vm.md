# A restarted source gave up a VM that the destination had loaded

**Fixed.** Cost: one flag in `Status`, from version 7. With an older destination that lacks the state, the move waits for `abandon`.

Found by the audit. The VMM died before it had answered the new agent's Pause, and before a lane was up. Both hosts said `lost`.

**Cause.** Not having heard that the VM was loaded was taken for its not being so.

**Fix.** The source waits until the destination has loaded the VM, or says that it lacks the state. So it also waits for one that is still loading. The model finds the old bug as `BUG_UNHEARD_IS_UNLOADED`, and so does the simulator.

**Test.** `test_a_restarted_source_gives_a_vm_up_only_if_the_destination_lacks_its_state`.

**Failed attempt.** The first version accepted `abandon` while any destination that could be reached was loading the VM, which lost it. An independent tester of the fixes found that. It is now accepted only with an older destination, which cannot say that it lacks the state. `test_a_restarted_source_does_not_abandon_a_vm_that_its_destination_is_loading` shows it.
