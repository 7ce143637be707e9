# A domain was moved onto a vhost-user disk of another size

**Fixed.** It has no cost.

**How it showed.** In an independent test the destination's backend served an empty image of 1 MiB for one of 16 MiB. The move succeeded.

**Cause.** The survey of disks listed QEMU's block backends, and such a disk has none.

**Fix.** The survey also lists each `vhost-user-blk`, with the capacity from its configuration. Like any raw disk, it may be larger at the destination, and not smaller. The traits have no new field, so an older host takes part or passes them over.

**A wrong guess.** The sizes had to be equal at first, since the size is all that there is to compare. Another independent test grew a volume under qemu-storage-daemon 7.2, which does not tell QEMU. The destination saw the new size, and the domain could never move.

**Unseen.** Another disk that is no smaller: see [the comparison](../../decisions/comparing-disks.md). Only a request on the guest's own rings could read the disk or its serial number.

**Test.** `test_a_domain_moves_onto_a_disk_that_has_grown_and_onto_no_smaller_one` in `tests/libvirt/test_libvirt_vhost_user_backends.py`.
