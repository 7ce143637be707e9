# How two hosts tell that they have the same disk

**The problem.** A guest was moved [onto another file of the same name](../bugs/qemu/moved-onto-a-replaced-base.md), and [onto an old base](../bugs/qemu/waiting-destination-served-an-old-base.md). But sound set-ups differ too: hosts mount storage in other places, keep their own copies of a base, or have libvirt copy a disk along.

| option | why not |
| --- | --- |
| Names | They are equal in the first bug, and differ under `--xml` |
| Device and inode | Each host gives a network file system its own device number. A copy has another inode |
| A hash of each image | It takes minutes. Only [a host's own bases](../bugs/qemu/base-differs-between-the-samples.md) get one |
| Samples of what the guest would read | QEMU's big lock would be held for the reads, and an inactive qcow2's tables are out of date |
| A mark on each file | A base is often read-only, and a copy may keep the mark after it has been changed |

**What we chose.** Each adapter takes QEMU's own descriptor of each image. It tells the inode, length and time of change, whether the name still stands for that file, and a hash of 32 samples of 64 KiB. [One function](../../src/base/disk_traits.cc) judges these, in the agent before precopy and in the adapter as it loads.

1. The chains have the same depth, and no header has come to name another base. The disk has the same size, or a larger one if it is raw or LUKS.
2. The same inode is the same file, unless the two are on different local file systems. For one that is only read, the length and time have to agree too.
3. If the source's file was replaced, nothing else will do, but a copy that has kept its length, time and samples. A read-only file whose successor has [all the same data](../bugs/qemu/identical-base-is-refused.md) does not count as replaced.
4. Otherwise a copy of a read-only image needs all the same data. One of a writable image needs the same length and samples, and must not be older than the last write, which can be known only in the pause. If the source has no samples from after that write, a file on the destination's own file system must have the very same time.
5. A block device or a network disk must be [the same volume](../bugs/qemu/moved-onto-another-volume.md), if both ends can name it. A block device that the source cannot name must have the same samples in the pause. [A vhost-user disk](../bugs/qemu/vhost-user-disk-was-not-compared.md) must be no smaller.
6. A writable top image that has neither the same inode nor the same id must hold [the source's last writes](last-writes-identify-a-disk.md).
7. Under libvirt a CD may differ, and [the guest is told of the change](../bugs/qemu/config-drive-made-anew.md).

An image that libvirt copies along is held only to its size, but [only where the copy went](../bugs/qemu/retry-resumed-on-an-old-copy.md). The bases below it are held to rule 3, and [to all rules](../bugs/qemu/incremental-copy-landed-on-another-base.md) if they are not copied too. Flash is left out, since its contents travel with the devices' state.

The description is made on a thread of its own. A `cont` that waits at the gate holds QEMU's big lock, and the thread that describes is the one that would open the gate. After 0.8 s it goes without the disks, and the check in the pause decides.

A read-only disk whose device lets others write it is no base. It goes by its inode, or else by its length and samples, and a copy on a local file system must also have its time: [a reader of such a volume could not move](../bugs/qemu/reader-of-a-shared-volume-stayed.md).

**What it cannot see.**
- Two files that have one length and differ only between the samples, if the destination's is writable, no older than the last write and holds that, or if they have one time and are shareable or on a network file system.
- Another base below a disk that libvirt copies along, if it is named as Nova names those of swap and ephemeral disks, or if the source has the adapter of fa98b1fa.
- In a retry after libvirt has copied a disk, an old volume that lacks only writes which the source's QEMU has not seen.
- Another volume that is large enough and has no identity: a vhost-user disk, or, if it is shareable or no write to it has been seen, one on QEMU's own iSCSI, Gluster or NBD client. A LUN of tgt, DRBD or a loop device passes only if it is shareable, or has the same samples and last writes.
- Writable files that happen to have one inode number, if one is on a network file system.

The last two also hold for any volume and any two file systems while an end has the adapter of b1b81e6d.

No network file system was tried. The unit tests stand in for other inodes and for cached attributes.
