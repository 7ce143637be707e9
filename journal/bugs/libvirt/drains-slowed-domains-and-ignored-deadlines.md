# A drain slowed libvirt's guests, and its deadline did nothing for them

**Fixed.** Cost: an operator who uses the packaged `move-domain` has to set `libvirt.postcopy_command` too.

Found by reading. The README says that no guest is slowed on purpose, but `move-domain` passed `--auto-converge`. And when a deadline was close, the planner told the agent to switch over, the agent refused because the VM had a manager, and the refusal was thrown away.

**Cause.** Both have one root. Only a manager may order a domain's postcopy, and we had no way to ask it to.

**Fix.** [The agent asks the manager](../../decisions/postcopy-by-the-managers-order.md) when precopy has done what it can, when a deadline is close, and on `pageferry postcopy`. `move-domain` permits postcopy in place of slowing. Where a move cannot be hurried, the drain says so beside that VM, and why.

**A trap.** `--postcopy` for every domain would fail all that need QEMU's own migration, which on QEMU 7.2 then wants a sysctl. So the script passes it only for a domain that is attached. The others are no longer slowed either, and one that outruns the link stays in precopy until its guest calms down. The script says how to choose otherwise.

**Tests.** [test_libvirt_postcopy_orders.py](../../../tests/libvirt/test_libvirt_postcopy_orders.py).
