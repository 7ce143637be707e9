# A VM that reads a volume which another writes could not move

**Fixed.** Cost: a host's own copy of a disk with `share-rw=on`, or `<shareable/>`, is compared only by its length and samples.

Found by an independent tester, with `<readonly/><shareable/>` under libvirt 9 and 11. It came with [the comparison of disks](../../decisions/comparing-disks.md), and the last release does not have it.

**How it showed.** Each move failed, with the advice to copy the image by `cp -p`, though both hosts had the very same file.

**Cause.** Every read-only image was taken for a base, which nobody may change while it is in use.

**Fix.** The adapter asks QEMU whether the disk's device shares the permission to write. Such an image is not read whole, and the same inode and length are enough.

**Tests.** `test_a_vm_moves_while_another_writes_a_volume_that_it_only_reads`, and from the other side `test_a_hosts_own_copy_of_such_a_volume_is_still_compared`.
