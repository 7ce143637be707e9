# A copy of the top image alone landed on another base

**Partly fixed.** The bases of Nova's swap and ephemeral disks are still not compared. Cost: a move that copies disks waits until the destination has read their bases once. Like one on shared storage, it fails if a large base is touched just before the pause.

**How it showed.** An independent test moved a domain with `--copy-storage-inc` to a host whose base had other data. The move completed. libvirt alone does not look either.

**Cause.** The comparison skipped every level of a copied disk, because Nova's block migrations would otherwise fail.

**Fix.** QEMU does not tell how much a mirror copies, so the adapter watches `blockdev-mirror`. Unless it has seen `sync=full`, the chains must be equally deep, and the bases are compared as usual. A copy of a base on a network file system, which is never read whole, goes by its samples.

**What stays.** Nova always copies the top image alone, and runs `mkswap` or `mkfs` on each host for the bases `swap_SIZE` and `ephemeral_SIZE_KIND`. Those differ in their UUIDs, so comparing them would refuse every such instance. A base with such a name on both hosts is passed over, and the guest sees what it would under QEMU's own migration. Turning those mirrors into whole ones would give it the right bytes, but would change what libvirt has ordered. That was not built.

**Tests.** `tests/libvirt/test_libvirt_mirrors.py`, and `CopiedDisk` in `src/base/disk_traits_test.cc`.
