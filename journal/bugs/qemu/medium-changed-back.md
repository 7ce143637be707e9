# A VM moved onto a medium that it had given up

**Fixed.** Cost: once a medium was changed or a device unplugged, as after a block job, the destination must name all disks' files as the source does, and have as many devices.

Found by an independent tester of the VMM's side, in what [the cure for overlays](overlay-stayed-behind.md) had left.

**How it showed.** A floppy was changed, the destination was started with the new one, and in precopy it was changed back. The move said `completed`, and a flushed write was gone.

**Cause.** The source demanded only what differed from its own start, unless a block job had run. Other things undo a change too.

**Fix.** The adapter also notes each unplugged device, and each command that puts other files behind a disk: a change or insertion of a medium, `blockdev-reopen`, `x-blockdev-change`, and `qom-set` of a drive.
After any of these the whole inventory is compared. That now has totals, so that a destination is refused which has a medium or a device that the source no longer has.

**Not chosen.** Events tell nothing of a drive without a tray, and a node that is put back keeps its name.

**Failed attempt.** At first no QEMU started: a handler of the human monitor is found by its address, which watching it had changed.

**Tests.** `test_no_vm_moves_onto_a_medium_that_was_changed_back_in_precopy`, `test_nor_onto_one_that_was_ejected_again`, `test_nor_onto_a_disk_that_was_swapped_back`. `blockdev-reopen` and `x-blockdev-change` have none.
