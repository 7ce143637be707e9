# A domain was moved onto a vhost-user disk of another size

**Fixed.** Cost: a domain stays if its volume has grown and its backend has not told QEMU, until the domain is restarted.

**How it showed.** In an independent test the destination's backend served an empty image of 1 MiB for one of 16 MiB. The move succeeded.

**Cause.** The survey of disks listed QEMU's block backends, and such a disk has none.

**Fix.** The survey also lists each `vhost-user-blk`, with the capacity from its configuration. The sizes must be equal. A raw disk may be larger at the destination, but it has an identity to go by, and here the size is all that there is. The traits have no new field, so an older host takes part or passes them over.

**Unseen.** Another disk of the same size: see [the comparison](../../decisions/comparing-disks.md). Only a request on the guest's own rings could read the disk or its serial number.

**Test.** `test_a_domain_moves_only_onto_a_disk_of_its_own_size` in `tests/libvirt/test_libvirt_vhost_user_backends.py`.
