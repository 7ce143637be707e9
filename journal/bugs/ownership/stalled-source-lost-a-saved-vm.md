# A stalled source lost a VM that it could have saved

**Fixed.** Cost: one `poll` of a pidfd before each ending that keeps the VM.

Found by the audit. The paused VMM died while its agent was stalled. Either its state lay unread and the VM was called lost, or a timeout kept the VM for the dead VMM, or both.

**Cause.** One late flag stood for two things: that the VM cannot stay, and that no answer is still to come.

**Fix.** They are now apart. Every ending that keeps the VM asks the kernel first. The verdict `lost` waits until the VMM's last answer has been handed in. The audit's trial patch slept under the lock of all outgoing moves, and still lost the VM when both races met. The model finds the old bugs as `BUG_DEATH_IS_OLD_NEWS` and `BUG_LAST_ANSWER_IS_DROPPED`, and the simulator, whose agents now hear of a death late, under the same names.

**Test.** `test_a_state_that_the_vmm_sent_before_it_died_still_counts`, `test_a_timeout_does_not_keep_a_vm_for_a_vmm_that_has_died`.
