# `abandon` destroyed a VM that was handed over and whole

**Fixed.** Cost: a VMM that hangs in `resume` has to be killed instead.

Found by an independent tester of the core. The resume was slow and the source gone. The status named only the source, and `abandon` lost the VM.

**Cause.** It looked only at the source's silence.

**Fix.** It is refused unless the resume keeps failing, and the status names the VMM.

**Test.** `test_abandon_is_refused_for_a_vm_that_needs_nothing_more_of_its_source`.
