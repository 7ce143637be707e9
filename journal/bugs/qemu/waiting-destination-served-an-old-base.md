# A destination that had waited through offline work served an old base or size

**Fixed.** Cost: that of [the comparison of disks](../../decisions/comparing-disks.md). A source with the last release's adapter tells nothing to compare.

**How it showed.** An independent tester started a destination, powered the VM off, put its image on another base or resized it, and booted it again. The move completed, and the guest read the old base in place of a write that it had flushed.

**Cause.** The source demanded only what had changed since its own start. It took the same command line to mean the same disks, at whatever time they had been opened.

**Fix.** Each disk's size and chain are always compared, in a dry run too.

**Test.** `test_it_stays_if_the_destination_has_waited_through_offline_work` in `tests/qemu/test_qemu_images.py`.
