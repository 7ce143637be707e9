# A move that was refused spoilt the checkpoints of the domain that stayed

**Fixed.** Cost: after an activation that has failed half way, the bitmaps are written once more.

**How it showed.** An independent tester kept a domain's last disk busy as the destination took the disks. The destination refused the domain, which ran on at its source. The persistent bitmaps of its earlier disks were `inconsistent` for good, and nothing said so.

**Cause.** QEMU marks an image's bitmaps as in use when it activates that. The destination had activated the earlier disks, and exited without closing them.

**Fix.** When an activation fails, the bitmaps of the images that it did take are stored and made read-only, as when QEMU reopens an image for reading. The activation that succeeds undoes that, before the guest can run.
To let go of those disks again would be plainer. But QEMU 7.2 can only let go of all, and aborts at one that is inactive already.

**A destination that is killed.** One that had taken all the disks left its marks too, and it may hold them for long while it waits for its fence. So it now stores the bitmaps as soon as it has tried the disks, and marks them again only when the domain can no longer go back.
That writes them once more in the blackout of a domain with checkpoints. A kill inside the activation itself still spoils them, as under QEMU's own migration. To mend them at the source was not chosen: a mistake there would make a backup wrong in silence, where QEMU now refuses it.

**Tests.** `test_a_move_waits_for_the_flush_of_the_mark`, which fails on the old code if QEMU is killed. `test_it_keeps_its_checkpoints_if_the_destination_can_take_only_its_first_disk` in `tests/libvirt/test_libvirt_disks.py`. From the other side, `test_a_bitmap_goes_on_recording_after_a_later_disk_was_busy_for_a_while` in `tests/qemu/test_qemu_storage.py`.
