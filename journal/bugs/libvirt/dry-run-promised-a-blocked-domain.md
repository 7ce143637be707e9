# A drain's dry run promised a domain that QEMU cannot migrate

**Fixed.** Cost: the proxy asks QEMU one question every 10 s, and after each change of devices.

Found in an operator's trial. With a domain that had an emulated NVMe controller, `drain --dry-run` said "about 2 s" and exited with 0. libvirt refuses to move that domain: "non-migratable device".

**Cause.** The planner knew only a domain's memory, and whether the host had a command to move it.

**Fix.** The proxy asks for `blocked-reasons` in `query-migrate`, as libvirt does before a move, and [tells the agent](../../decisions/facts-from-qemu.md). They become the domain's obstacle, so a dry run and a drain say that it stays and why, and `migrate` refuses it at once. `list --vms` has them too.

**Not chosen.** A list of such devices, matched against the XML: it would be out of date with each QEMU, and a guest can raise a blocker by mounting a 9p share. That is also why the question is repeated.

**What stays.** A domain with another emulator cannot be asked, since libvirt's read-only socket passes nothing to a monitor. Nor are libvirt's own objections known, such as a host device.

**Tests.** `test_a_dry_run_promises_no_domain_that_qemu_cannot_migrate` in [test_libvirt_attempts.py](../../../tests/libvirt/test_libvirt_attempts.py).
