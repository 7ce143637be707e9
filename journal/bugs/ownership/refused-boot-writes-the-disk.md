# A boot that the fence refuses has already written the running VM's disk

**Partly fixed.** Cost: a paused copy waits while a booting QEMU builds its machine, and a boot beside a stalled agent takes 1 s longer.

Found by an independent tester. After a move, a supervisor started the source's QEMU again, on storage without locks. It exited with `would run twice`. But it had taken the qcow2, which had lazy refcounts, for one in need of repair, and had put new tables over the running guest's data.

**Cause.** The adapter asked the fence only once QEMU had opened its disks.

**Fix.** A booting QEMU takes the directory's lock before `main()`, also under libvirt, and holds it until the machine is built. A mere look would pass in a blackout, and the destination could then run while the disks are opened. The lock is not kept longer, so a QEMU that stands by with `-S` still holds nobody up.

**Second bug,** found by two later testers. A boot that only the agent refused had written the disk too, since QEMU can attach only once its machine is built. `pageferry run` now asks the agent with `MayBoot` before it starts QEMU, and makes the library's own checks if none answers.
To look only at the links beside the socket would have missed the first refusal, which takes the destination's answer, and a second QEMU beside a VM at rest. A trial attach would have counted as a boot, and made a kept copy stale.

**Third bug.** Another tester found a VM whose only fence is on an image with `locking=off`. While either agent is down, its boot is left to that fence, which was asked too late: the adapter learns of the images only from QEMU.
It now [stands ahead of `open64()`](../../../src/vmm/qemu/disks/open_hook.h) until the machine is built. Before QEMU opens a file that has a mark for writing, the boot takes the VM's lock there, or exits. A stopped copy with lazy refcounts or stored bitmaps reserves its images as it did the directory, which costs it an open and a lock of each as it stops.

| not chosen | why |
| --- | --- |
| To read the images' names from the command line | There are five ways to give one, and a qcow2 names its own data file |
| A hook in the driver's table | Its functions are static, and their places differ in each version |
| To refuse every boot while an agent is down | That refuses the failover of every VM that its images fence |

**Fourth bug.** A boot whose fence [has missed the last run](unfenced-vm-is-recorded-as-fenced.md), as without its mount, told the agent so only as it attached. No hook sees a disk on NBD or RBD being opened, so the look has to come before QEMU starts.
On a host that the VM has left, `pageferry run` now reads the directory's mark, and that of every file that its command line or a `-readconfig` [could name](../../../src/vmm/qemu/launch/named_files.h). A guess is enough here, since the adapter still has the last word: a name too many leaves the refusal to that, and one too few costs an operator's word.
To look only at the directory would have refused the failover of every VM that its images fence.

**What is left.** For a VM without any fence, an agent of 17adea34 does not know the question, and still refuses late. So does any agent if the VM is started elsewhere between the question and the attach. An image that an operator plugs in is opened unasked.

**Tests.** [test_qemu_fence_boots.py](../../../tests/qemu/test_qemu_fence_boots.py), and the last two of [test_unlocked_images.py](../../../tests/fence/test_unlocked_images.py).
