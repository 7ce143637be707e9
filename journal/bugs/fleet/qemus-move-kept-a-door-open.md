# A cordoned host took VMs for as long as QEMU's own migration to it lasted

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** A drain was sending a host a domain with private memory. `cordon` exited with 0, and pageferry then moved another domain there.

**Cause.** The planner keeps a door open until the moves that it has ordered have got in, and the order showed `prepare` to its end.

**Fix.** An order shows the phase that QEMU tells. A domain that is not attached has got in once its destination lists it.

**Tests.** `test_a_cordon_closes_a_host_to_which_qemu_is_moving_a_domain` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
