# A VM was moved onto another file that had its base's name

**Fixed.** Cost: such a VM stays until the old file is back, or its disk has been streamed or copied. Each image is looked at in the pause, on both hosts.

**How it showed.** An independent tester updated a base image by a rename, as `rsync` does, or by turning a link. The running VM kept its own file. Its next move completed, and the guest read the other image. Under libvirt a Linux guest read wrong data 15,699 times.

**Cause.** Disks were compared by their names. Only the destination checked that a name still stood for the same file, and under libvirt nothing was compared.

**Fix.** Both adapters [tell what QEMU's descriptors are open on](../../decisions/comparing-disks.md), for each image of each chain. The last release's adapter compares none of that, so a source whose image was replaced also demands a thing that this adapter lacks, and is refused.

**Wrong guess.** It seemed enough for the source to refuse once a name stands for another file. That would pin every VM after an update of the firmware's package, and one whose disk is copied along.

**Tests.** `tests/qemu/test_qemu_images.py`, `tests/libvirt/test_libvirt_disks.py` and `src/base/disk_traits_test.cc`.
