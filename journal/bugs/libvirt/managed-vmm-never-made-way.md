# A VMM that could not load a managed VM never made way

**Fixed.** Cost: none.

Found by an independent tester, in [the second attempt for a VM that has a manager](managed-vm-gets-no-second-attempt.md). A spare VMM waited, and both hosts waited for ever for the first, with `retry` refused.

**Cause.** The spare was looked for without the migration's ticket. And a launcher counted as one, though it starts none for such a VM.

**Fix.** It is looked for just as an attempt looks for its VMM.

**Test.** `test_a_vmm_that_cannot_load_makes_way_though_the_vm_has_a_manager`.
