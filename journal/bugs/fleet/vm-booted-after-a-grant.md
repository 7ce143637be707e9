# A VM that was started on a host with a grant was rebooted

**Fixed.** Cost: no VM boots on such a host until it has rebooted or given the lock back. The package for libvirt installs a hook, and reloads libvirtd.

Found by ourselves: our documents admitted it. The audit listed it.

**How it showed.** After `pre-reboot` had been answered with 200, a VM could be booted there, or sent there by QEMU's own migration. The reboot then ended it.

**Cause.** A grant closed the host only to pageferry's own moves.

**Fix.** The agent posts the grant beside its socket before it looks for VMs. The library, `pageferry-qemu` and libvirt's hook look for it once their VM can be seen. So either the VM or the grant is refused, also while the agent is down. The agent refuses a new VMM too, for libraries that are too old to look. While it is down, nothing can stop those.

**Tests.** `test_no_vm_boots_on_a_host_that_holds_a_grant`, `test_libvirt_neither_starts_nor_receives_a_domain_on_a_host_that_holds_a_grant`.

**Failed attempt.** A VMM that knew the socket by a symbolic link looked beside that link. Found by an independent tester of the fleet's fixes. The path is now resolved first.
The same tester showed that an agent which is downgraded while it holds a grant leaves the notice up until the reboot. That errs on the safe side, and the runbook says how to take it down.
