# After one read error, a second `cont` ran the guest without its disks

**Fixed.** Cost: the destination reads a sector of each image as it loads, and one of each qcow2 before it takes the disks. Both lie in the blackout. An error within QEMU's own activation has [a cure of its own](error-in-the-activation-drops-a-qcow2.md).

**How it showed.** An independent tester reset a waiting destination's connection to its storage, once. `migrate` exited with 0. With one disk, every request of the guest failed from then on. With two, its first write to the healthy one aborted QEMU.
The same followed a cancel at the source. A second tester showed it under libvirt.

**Cause.** QEMU reads a qcow2 anew as it activates it, and drops the node's driver if that fails. The next `bdrv_activate_all()` stops at that node without an error, and `cont` runs the guest. We repeated the activation in four places, and believed its answer.
The destination's first request since it had opened the image came after the handover, so it was the one that met the dead connection.

**Fix.** [One function](../../../src/vmm/qemu/disks/block_layer.h) takes the disks, and every start after a save or a load goes through it.
- It first reads from the storage below each inactive qcow2. An error there does no harm, and has the client connect again. While the read fails, nothing is activated, so the VM waits and is whole.
- It refuses once a node has lost its driver, and checks afterwards that each drive is active.

A waiting destination makes the same reads of all its images in a dry run, as a move begins and as it loads. If they fail, the VM stays.

| option | why not |
| --- | --- |
| End the retries | The node is dead after the first, and a disk that is only locked needs them |
| Activate before the handover | That writes to the image, while the source may yet run the VM |
| `qemu-io` in the human monitor | It prints a failure on QEMU's stdout, and answers as for a success |
| Read through the qcow2 | Its tables are out of date while it is inactive |

**Wrong guess.** We expected a read to work as soon as the server was back. After a connection that was refused, QEMU's NBD client waits for a second or more. So the tests wait for that.

**Tests.** The first six of `tests/qemu/test_qemu_storage.py`, and the one in `tests/libvirt/test_libvirt_disks.py` that resets a connection.
