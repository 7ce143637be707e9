# A VM was moved onto another volume of the same size

**Partly fixed.** The fix is for volumes that have an identity, for all block devices, and for any other that the VM has written, if both ends have today's adapter. Cost: a few reads of sysfs or /proc for each image, which touch no storage. A block device without an identity adds 32 reads on each host to the pause, for at most 0.5 s on each.

**How it showed.** A move onto another NBD export or RBD image completed, and the guest read other data. A stale `/dev/sdX` in the destination's XML could reach another tenant's volume. Two hosts' own files passed too if they had one inode number, which is likely on hosts that were installed alike. So did a host's own copy of a shareable volume that differed between the samples.

**Cause.** Only regular files were told apart, and an inode number was trusted without its file system.

**Fix.** Each image tells what storage it is on. Two identities of one kind that differ refuse the move, before precopy and again in the pause. Different kinds prove nothing, since one host may use the kernel's RBD client and the other QEMU's.

| storage | identity |
| --- | --- |
| RBD in QEMU, or in the kernel | The image's id. A snapshot in QEMU goes by its name |
| NBD | The export's name |
| A SCSI or NVMe device, also below multipath or dm-crypt | Its WWID, if that is an NAA, an EUI or a UUID, and the partition's number |
| A logical volume | Its UUID |
| A file on ext4, XFS, Btrfs, ZFS, F2FS or tmpfs | The kernel's boot id and the device number. If these differ, the file is held to the rules for a copy |

| option | why not |
| --- | --- |
| QEMU's whole name of the disk | Hosts reach one volume by other monitors, sockets and device names |
| An iSCSI target and LUN, or any WWID | Arrays map a volume to each host under its own numbers, and tgt makes its WWID from such numbers. A sound VM would be stranded |
| A file's time of birth | Hosts that were cloned from one disk share it |
| Put the identity into the idle `digest` | A file's identity has no idle field there. The last release passes over a line that it does not know, so the identities have their own |

**Block devices without an identity,** such as a LUN of tgt, DRBD or a loop device, still passed for any other of their size, as an independent test showed. The source now samples such a device once it has written all that it will, and the destination reads the same places of whatever it has there, past its own cache. Each read has a thread of its own, so storage that hangs costs 0.5 s and the comparison, and not the move.

**A newer file.** The source has no samples of a file that the guest has written since the last description, so any newer file of that length passed for a copy, even an empty one. On the destination's own file system such a file must now have the source's very time, as `cp -p` gives it. Sampling every written file in the pause would have made all pauses longer.

**QEMU's own iSCSI, Gluster and NBD clients** have no descriptor, and a read through QEMU cannot be given up. So the source reads nothing, and [the destination looks for its last writes](../../decisions/last-writes-identify-a-disk.md). That also refuses a newer file or a block device that lacks them between the samples.

**Still open:** such a network volume while no write to it has been seen, as with a read-only one. `test_nbd_exports_without_names_are_told_apart_before_any_write` is expected to fail.

**A slip.** QEMU writes no slash before `?socket=` if an export has no name, and the first parser took the socket's path for the name. A test with a socket for each host was refused.

**Not shown.** Block devices with an identity were tried only against a model of sysfs, in `src/os/storage_identity_test.cc`. [What cannot be seen](../../decisions/comparing-disks.md) is listed with the design.

**Tests.** `tests/qemu/test_other_volumes.py`, and the last tests of a shareable volume in `tests/qemu/test_qemu_image_limits.py`.
