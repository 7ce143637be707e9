# Closing a rebooted destination's record makes the source discard its whole copy

**Fixed.** Cost: such a source waits for a second order. One older than version 8 of the wire still discards.

Found by an independent tester of the operator's commands. The destination lost power just before it heard of the handover. After its reboot, `status` and the runbook said to `abandon` the record. The source then said LOST, and ended the VMM that `take-back` would have resumed.

**Cause.** A destination tells `unknown` as `Lost`, so that it never sends a VM back, and the source took that for knowledge.

**Fix.** The destination adds that it is unsure. A source that could still take the VM back then waits for `take-back` or its own `abandon`, and says so.

**Test.** `test_a_vm_is_taken_back_from_a_destination_that_has_rebooted`.
