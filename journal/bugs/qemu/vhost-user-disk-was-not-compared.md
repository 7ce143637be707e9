# A domain was moved onto a vhost-user disk of another size

**Partly fixed.** Another disk that is no smaller still passes. It has no cost.

**How it showed.** In an independent test the destination's backend served an empty image of 1 MiB for one of 16 MiB. The move succeeded.

**Cause.** The survey of disks listed QEMU's block backends, and such a disk has none.

**Fix.** The survey also lists each `vhost-user-blk`, with the capacity from its configuration. Like any raw disk, it may be larger at the destination, and not smaller. The traits have no new field, so an older host takes part or passes them over.

**A wrong guess.** The sizes had to be equal at first, since the size is all that there is to compare. Another independent test grew a volume under qemu-storage-daemon 7.2, which does not tell QEMU. The destination saw the new size, and the domain could never move.

**Another disk that is no smaller.** The device's configuration has no id, and no request passes QEMU. These were weighed, and none was built.

| option | why not |
| --- | --- |
| Ask for the serial number | It needs a ring of our own. qemu-storage-daemon gives every disk the same one by default, and a backend that names it after a host's own device would strand sound VMs |
| Find the last writes in the guest's rings | The guest has freed their buffers, and most often their descriptors, by the pause |
| Read samples through a ring of our own | A backend serves one connection, so the adapter would have to replace QEMU's memory table and rings in the pause, and put them back after a failure. A read that hangs there could not be taken back |

**Test.** `test_a_domain_moves_onto_a_disk_that_has_grown_and_onto_no_smaller_one` in `tests/libvirt/test_libvirt_vhost_user_backends.py`. `test_a_domain_stays_off_a_disk_with_other_data` there is expected to fail.
