# A move aborted a QEMU whose LSI controller was busy

**Fixed.** Cost: a VM with a disk on such a controller no longer moves on pageferry, even when that is idle.

Found by ourselves, as we put the devices of [the dirty log's list](dirty-log-believed-for-any-device.md) under load.

**How it showed.** A Linux guest read from a disk on an `lsi53c895a`. At the first move, QEMU 7.2 aborted in `lsi_pre_save`, and the VM was lost. Four moves under QEMU 10 went well.

**Cause.** It is QEMU's: the controller asserts that its queue is empty when it is saved, and stopping the VM does not see to that.

**Fix.** The move is refused before the pause, with the reason. An LSI controller without disks is let through. Under libvirt this does not count as the user's choice of QEMU's own migration, which saves the controller by the same code.

An independent tester then aborted QEMU 7.2 in the same way with `pvscsi`, in 2 of 5 moves with a throttled disk. That is refused too, also without disks, since another tester aborted it in 3 of 24 moves with a guest that kept scanning its bus. [The others](busy-controllers-crashed-the-destination.md) were tried later.

**Not chosen.** Looking at the queue once the VM has stopped needs the layout of QEMU's private state.

**Tests.** `test_a_vm_with_a_disk_on_an_lsi_or_pvscsi_controller_stays`, `test_so_does_such_a_domain`. They show the refusal, and not the abort.
