# A dirty bitmap that was to be migrated was dropped in silence

**Fixed.** Cost: such a VM stays until the bitmap is removed, or the capability is turned off. pageferry still carries only persistent bitmaps, which travel in their image.

**How it showed.** An independent tester gave a raw disk a bitmap, and turned QEMU's capability `dirty-bitmaps` on. The move completed without the bitmap, and nothing was said.

**Cause.** The adapter turns off every capability that its own migration does not need.

**Fix.** With that capability on, a bitmap that is not persistent keeps the VM here, in a dry run too. Without it, QEMU's own migration drops the bitmap as well. Then the VM moves, and QEMU's stderr names the bitmap.

To refuse in either case would pin every VM whose backup tool keeps such a bitmap, and copes with its loss. To carry them would be a new feature: QEMU then sends the persistent ones too, and needs the same names of nodes on both hosts.

**Test.** `test_it_stays_with_a_bitmap_that_is_to_be_migrated_and_cannot_be` in `tests/qemu/test_qemu_storage.py`.
