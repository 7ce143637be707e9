# A managed move whose VMM was only stalled was said to have ended

**Fixed.** Cost: the field `vmm_may_return`.

Found by the audit. After a restart it was `ended, unknown`, and then `precopy` again.

**Cause.** A VM that libvirt does not list was taken for gone, whoever its manager was.

**Fix.** That is inferred only once the kernel says that the VMM has gone, or it has attached with another ledger.

**Test.** `test_a_managed_move_is_not_said_to_have_ended_while_its_vmm_is_only_stalled`.
