# A host denies a VM whose VMM calls its former socket

**Fixed.** Cost: a host that has had the VM cannot say no before it has read its former sockets.

Found by an independent tester. A destination's agent was restarted with another `local.vmm_socket`. It told the source that the VM did not run there, and the source booted a second copy.

**Cause.** The answer looked for unattached VMMs only at the present socket.

**Fix.** It cannot tell while the VMM of any arrival of that VM lives unattached, at whichever socket.

**Test.** `test_a_vmm_at_a_former_socket_is_not_denied` in [test_departures.py](../../../tests/boot_guard/test_departures.py).
