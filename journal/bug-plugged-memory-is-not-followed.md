# A domain's memory is taken to be what it started with

**Open.** No cure was tried, for want of time.

Found by an independent tester of the connectors.

**How it shows.** After `virsh detach-device` of a DIMM, QEMU keeps that memory until it exits. After `attach-device`, the agent lists the domain with its old size, by which the planner places it.
pageferry refuses to move either domain, so no byte goes wrong.

**Cause.** The adapter, the library and the agent hold each backend from the start, and nothing tells them of a change. The cure would be to detach and attach again.

**Test.** Two in `tests/test_libvirt_dimms.py` are expected to fail.
