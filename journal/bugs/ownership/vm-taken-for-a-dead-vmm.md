# The destination took a VM for a VMM that had died

**Fixed.** Cost: one `poll` of a pidfd in each handover.

Found by the audit. A stalled agent woke, read "handed over" before it had seen the death, and called the VM lost. The source discarded a whole VM.

**Cause.** "The VMM is alive" was a flag that another thread clears.

**Fix.** The core asks the kernel at that step, and refuses the VM instead. The model and the simulator find the old bug as `BUG_DEAD_VMM_IS_GIVEN_THE_VM` and `dead_vmm_is_given_the_vm`.

**Test.** `test_a_vm_is_not_taken_for_a_vmm_that_has_died`.
