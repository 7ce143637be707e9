"""The history of a Linux guest with a disk, under QEMU."""
