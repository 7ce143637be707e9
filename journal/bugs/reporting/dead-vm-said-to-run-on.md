# A VM whose VMM died while paused was said to run on

**Fixed.** Cost: the field `outcome_for_peer`.

Found by the audit. The VMM hung, the move timed out, and the VMM was killed. The watch said "runs on at the source", and no alert fired.

**Cause.** The resume was skipped, and the ending shown as it was.

**Fix.** Operators are shown `lost`. The ledger and the peer keep the ending, since the VM may have run for a moment. The trial patch changed the ending itself, and the destination then offered its stale copy for a take-over. A destination now says only that the VM *stays* at the source.

**Test.** `test_a_vm_whose_vmm_dies_before_it_is_resumed_is_lost`, `test_the_destination_of_a_cancelled_move_keeps_no_copy_whatever_the_source_shows`.
