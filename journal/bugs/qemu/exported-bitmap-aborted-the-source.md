# A move during a backup's export of a bitmap aborted the source

**Fixed.** Cost: such a VM stays until the export has gone.

**How it showed.** Two independent testers exported a persistent dirty bitmap over NBD, as a backup tool does, and moved the VM. The dry run fitted, QEMU aborted in the pause, and the VM was lost. With a writable export the move failed, and the VM ran on without its bitmap.

**Cause.** To let go of a qcow2, QEMU first stores and frees its persistent bitmaps. It asserts that none is in use, and does not load them again if it then finds a writer that it cannot stop. Its own migration does the same. We looked only for jobs.

**Fix.** `block_layer::check_can_let_go()` refuses both. The reason goes into the VM's traits, so a dry run tells it and a move fails before it sends anything. It is checked again before the guest is stopped.
Other exports are no obstacle. To refuse them all would have kept back VMs that move well.

**Wrong guess.** `check_movable()` seemed the place. But under libvirt a refusal there may fall back to QEMU's own migration, which would abort.

**Tests.** `test_it_stays_while_an_export_holds_a_persistent_bitmap` in `tests/qemu/test_qemu_storage.py`, and its like in `tests/libvirt/test_libvirt_disks.py`.
