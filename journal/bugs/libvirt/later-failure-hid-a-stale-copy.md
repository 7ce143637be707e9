# One more failed move hid that a paused copy may be stale

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** The domain ran at its destination, and the source had a paused copy that it refused to move. After another `virsh migrate` had failed, `status` said "stays at the source", and `migrate` was accepted.

**Cause.** Both looked only at the domain's latest move.

**Fix.** Every move of that QEMU counts, until the guest has run again. `status` says `STILL PAUSED`.

**Tests.** `test_a_later_failure_does_not_hide_that_a_paused_copy_may_be_stale` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
