# Copied disks crossed in the clear

**Fixed.** Cost: the copy takes the CPU that TLS needs, and a move to a host that cannot take a key needs `--tls` or a permission.

**How it showed.** A host that refused to send memory in the clear moved a domain with `--copy-storage-all`. A capture of the link had the disk's contents.

**Cause.** libvirt mirrors disks over NBD, from QEMU to QEMU, and encrypts that only with `--tls`. We had believed that the proxy cannot see such a copy begin. It can: the source is told to add an NBD node named `migration-DISK-storage`.

**Fix.** The agents give both QEMUs [a key for the move](../../decisions/move-keys.md).

**What is left.** A running QEMU with the last release's adapter still sends its disks in the clear, on the one move that replaces it.

**Tests.** `test_libvirt_copied_disks.py`, and `DiskCopy.*`.
