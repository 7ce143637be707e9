# A boot that the fence refuses has already written the running VM's disk

**Partly fixed.** Cost: a paused copy waits while a booting QEMU builds its machine.

Found by an independent tester. After a move, a supervisor started the source's QEMU again, on storage without locks. It exited with `would run twice`. But it had taken the qcow2, which had lazy refcounts, for one in need of repair, and had put new tables over the running guest's data.

**Cause.** The adapter asked the fence only once QEMU had opened its disks.

**Fix.** A booting QEMU takes the directory's lock before `main()`, also under libvirt, and holds it until the machine is built. A mere look would pass in a blackout, and the destination could then run while the disks are opened. The lock is not kept longer, so a QEMU that stands by with `-S` still holds nobody up. Images need nothing: QEMU's own locks come before any write.

**What is left.** A VM without a fence is refused only by its agent, which is still asked after the disks are open.

**Tests.** [test_qemu_fence_boots.py](../../../tests/test_qemu_fence_boots.py). `test_nor_has_one_that_only_the_agent_refuses` there is expected to fail.
