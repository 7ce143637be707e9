# A read error within QEMU's activation of a qcow2 costs the running VM

**Open.** No write is lost, and the move is not told as a success. But the VM has to be booted again.

**How it shows.** The storage answers [our read of the header](second-cont-ran-without-disks.md), and fails one of the reads that QEMU makes in the next milliseconds. The VM arrives stopped, and each `cont` is refused with "QEMU has given up the disk".
The same can meet a source after a cancel. A running domain of libvirt's takes its disks before the handover, and so goes back to its source. We found this as we fixed that bug.

**Cause.** `qcow2_co_invalidate_cache()` closes the image, and sets the node's driver to null if it cannot open it again. No command revives such a node, and QEMU cannot migrate a VM that has one.

| considered, by reading | why not |
| --- | --- |
| Set the driver again, and repeat the activation | It would close the image a second time, and free its tables twice |
| Open a new node, and put that in its place | The dead one keeps its locks and its name, by which libvirt knows it. QEMU does not tell all of a node's options |
| Let `cont` through | The guest would get errors from that disk for good |
| Under `pageferry run`, take the disks between the source's promise and the handover, as under libvirt | This is the one to try next. It cures the destination, but not a source after a cancel |

It has no test.
