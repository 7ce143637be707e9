# A boot that the fence refuses has already written the running VM's disk

**Partly fixed.** Cost: a paused copy waits while a booting QEMU builds its machine, and a boot beside a stalled agent takes 1 s longer.

Found by an independent tester. After a move, a supervisor started the source's QEMU again, on storage without locks. It exited with `would run twice`. But it had taken the qcow2, which had lazy refcounts, for one in need of repair, and had put new tables over the running guest's data.

**Cause.** The adapter asked the fence only once QEMU had opened its disks.

**Fix.** A booting QEMU takes the directory's lock before `main()`, also under libvirt, and holds it until the machine is built. A mere look would pass in a blackout, and the destination could then run while the disks are opened. The lock is not kept longer, so a QEMU that stands by with `-S` still holds nobody up. Images need nothing: QEMU's own locks come before any write.

**Second bug,** found by two later testers. A boot that only the agent refused had written the disk too, since QEMU can attach only once its machine is built. `pageferry run` now asks the agent with `MayBoot` before it starts QEMU, and makes the library's own checks if none answers.
To look only at the links beside the socket would have missed the first refusal, which takes the destination's answer, and a second QEMU beside a VM at rest. A trial attach would have counted as a boot, and made a kept copy stale.

**What is left.** A third tester found a VM whose only fence is on an image with `locking=off`. While either agent is down, its boot is left to that fence, which is asked too late. To refuse it would refuse the failover of every VM that its images fence. The adapter learns of the images only from QEMU, and no cure was built: `test_nor_has_one_that_only_the_mark_on_its_image_refuses` is expected to fail.

An agent of 17adea34 does not know the question, and still refuses late. So does any agent if the VM is started elsewhere between the question and the attach.

**Tests.** [test_qemu_fence_boots.py](../../../tests/test_qemu_fence_boots.py).
