# A disk is told by its last writes, which are noted as they pass

**The problem.** Where a disk has no id, [32 samples](comparing-disks.md) stood in for one. That failed in three ways.
- An old copy differs in few places, and passed. So did an empty volume, if the disk's data lay between the samples.
- QEMU's own NBD, iSCSI and Gluster clients had no samples at all.
- A copied disk was sampled through QEMU in the pause. If its reads hung just then, so did the guest.

Every earlier state of a disk lacks the last write, and so does every other volume. The question was how the source learns of that write.

| option | why not |
| --- | --- |
| Read in the pause on a thread, with a deadline | It needs a descriptor, which QEMU's network clients lack |
| Read through QEMU by `blk_aio_preadv`, with a deadline | The request stays in flight. If the VM then resumes at the source, the next drain waits for it with the big lock, as when an I/O thread takes the disk or at a `stop` |
| End such a read by `yank` | Only NBD has that, and the guest would get errors where it had waited |
| A dirty bitmap, to know where to read | It still needs the read. It has no order, shows in `query-block`, and QEMU aborts if it closes a node with a nameless one |
| Hash all that a mirror copies | It needs 64 MiB of hashes for each TiB, and a retry would read the whole volume while the VM is down |
| **Hash a sector of each write as it passes QEMU's driver** | Chosen. The source reads nothing |

The first five were weighed from QEMU's source, and not built.

**The design.** QEMU's `BlockDriver` tables are writable, so [the adapter](../../src/vmm/qemu/disks/write_hook.cc) replaces the five functions that change an image. Their place in the table differs between versions, but their order is the same from 7.2 to 11.1. The adapter finds them by which entries are null for `file` and for `qcow2`. If that has no single answer, it replaces nothing and says so.

| what is watched | which sectors | who reads them |
| --- | --- | --- |
| The file or volume below each top image | The first of each of its last 8 writes | A destination that has neither the same inode nor the same id. An NBD export's name counts as none |
| The target of libvirt's mirror | Those of the guest's last 8 writes, also from before the move, and the first with data in each 32nd of the disk | The destination of a `retry`, if it has a volume |

A false hash would strand a sound VM, so [a sector](../../src/vmm/qemu/disks/sector_watch.h) is unknown after any doubt:
- The write failed, covered only a part of it, or overlapped another in time. Or it was discarded.
- The hash before the write differs from the one after it. Linux lets a page change while it is written back.
- The VM's memory is still arriving, by either mover. QEMU's thread would wait for each missing page.
- The disk is shareable, or has tables while the VM has an image that another QEMU writes as it opens it.

A destination inherits the source's sectors, so a guest that writes nothing on one host is still covered on the next.

**Cost.** A write takes 0.58 to 0.60 µs more, in every VM under the adapter. That is three runs of two million writes on crowded cores, with data that was in no cache, outside QEMU. The source's pause loses 32 reads of 64 KiB for each copied disk. The destination's gains up to 8 reads of one sector, only for a disk without an identity. A volume without an id that another machine also writes is now refused unless it is marked as shareable.

**From the other side.** A trial made 200 overlapping writes, zeroings and discards and then moved the VM, eight times in a row. It ran with an I/O thread for raw, qcow2 and LUKS, on NBD and on tgt's iSCSI with blocks of 512 and 4,096 bytes, under QEMU 7.2 and 10.0. All 144 moves completed, and all 18 onto another volume were refused. Gluster, NFS, SSH and QEMU 11.1 were not tried.

**What it cannot see.**
- Another volume, while no write has been seen since the VM booted or arrived by QEMU's own migration. That includes every read-only one. A guest's reads cannot stand in, since Windows points several parts of one read at the same dummy page. Sectors read at the boot [stranded sound VMs](../bugs/qemu/sectors-from-the-boot-stranded-a-vm.md).
- A copy whose last 8 writes changed nothing in their first sectors, or that was changed elsewhere after it was made.
- A vhost-user disk, whose requests never pass QEMU: see [its page](../bugs/qemu/vhost-user-disk-was-not-compared.md).

**A wrong guess.** The first test stopped the NBD server to make the storage hang. But QEMU flushes a writable export at every stop, so that freezes a guest without pageferry too. The test now drops only reads.
