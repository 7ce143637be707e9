# A move that was refused spoilt the checkpoints of the domain that stayed

**Fixed.** Cost: after an activation that has failed half way, the bitmaps are written once more.

**How it showed.** An independent tester kept a domain's last disk busy as the destination took the disks. The destination refused the domain, which ran on at its source. The persistent bitmaps of its earlier disks were `inconsistent` for good, and nothing said so.

**Cause.** QEMU marks an image's bitmaps as in use when it activates that. The destination had activated the earlier disks, and exited without closing them.

**Fix.** When an activation fails, the bitmaps of the images that it did take are stored and made read-only, as when QEMU reopens an image for reading. The activation that succeeds undoes that, before the guest can run.
To let go of those disks again would be plainer. But QEMU 7.2 can only let go of all, and aborts at one that is inactive already.

A destination that is killed after it has taken all the disks still leaves its marks, as under QEMU's own migration.

**Tests.** `test_it_keeps_its_checkpoints_if_the_destination_can_take_only_its_first_disk` in `tests/test_libvirt_disks.py`. From the other side, `test_a_bitmap_goes_on_recording_after_a_later_disk_was_busy_for_a_while` in `tests/test_qemu_storage.py`.
