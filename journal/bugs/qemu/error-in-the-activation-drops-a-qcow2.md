# A read error within QEMU's activation of a qcow2 cost the running VM

**Fixed.** Cost: none unless an activation has failed. The adapter then relies on the layout of a node, which it checks.

**How it showed.** The storage answers [our read of the header](second-cont-ran-without-disks.md), and fails one of the reads that QEMU makes in the next milliseconds. The VM arrives stopped, and each `cont` is refused with "QEMU has given up the disk".
The same can meet a source after a cancel. A running domain of libvirt's takes its disks before the handover, and so goes back to its source. We found this as we fixed that bug.

**Cause.** `qcow2_co_invalidate_cache()` closes the image, and sets the node's driver to null if it cannot open it again. No command revives such a node, and QEMU cannot migrate a VM that has one.

| considered, by reading | why not |
| --- | --- |
| Set the driver again, and repeat the activation | It would close the image a second time, and free its tables twice |
| Open a new node, and put that in its place | The dead one keeps its locks and its name, by which libvirt knows it. QEMU does not tell all of a node's options |
| Let `cont` through | The guest would get errors from that disk for good |
| Under `pageferry run`, take the disks between the source's promise and the handover, as under libvirt | It cures the destination, but not a source after a cancel |

**Fix.** [The node is revived](../../../src/vmm/qemu/disks/qcow2_revival.cc) before the next try. The adapter opens the same image as a second, inactive node, which writes nothing, and the two trade their drivers and states.
The first keeps its name, options, locks and users, and has a state that can be closed again. The second is freed as QEMU frees any node without a driver. While the tables cannot be read, the VM waits and is whole. This serves both ends, also under libvirt.

**What failed.** With an I/O thread, QEMU 7.2 aborted as the second node was opened, since it reads the header on the calling thread. QEMU 10 hung once in the same case. The disk now leaves its I/O thread for that moment.
A blank state in place of a second node would need the offsets of five fields, which differ between versions. It was not built.

**Tests.** `test_it_survives_a_read_error_within_qemus_activation` at both ends, and `test_any_qcow2_waits_until_its_tables_can_be_read_again` with a bitmap, encryption, a data file, an I/O thread and a base.
