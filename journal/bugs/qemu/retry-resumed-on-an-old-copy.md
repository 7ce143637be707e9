# A retry resumed a domain on an old copy of its disk

**Fixed.** Cost: the source samples each copied file in the pause, with 32 reads. A retry needs a copy by hand if the first destination died before it had loaded the state, had the adapter of fa98b1fa, or has no extended attributes. It refuses a copy on a volume with another id.

**How it showed.** In an independent test both QEMUs of a move with `--copy-storage-all` died. `retry --to` a third host completed, on the image that the domain had left there earlier. An image that was made anew at the first destination passed too.

**Cause.** The saved state said that the disk was copied, and whoever loaded it skipped the top image. No mirror runs in a retry.

**Fix.** A disk counts as copied only if both ends say so. A destination says so of the images that libvirt had exported when it began to wait. It has to remember them, since libvirt may stop its NBD server before the load.

The usual rule for a copy would then refuse the sound retry, at the first destination: a mirror's qcow2 has another layout and length, and may be older than the source's last flush. So the QEMU that took the mirror leaves a receipt as it loads, in an attribute of the file. The receipt is a hash of the state and of the file's length and time. A later QEMU that loads that state accepts the file if the receipt still fits.

| option | why not |
| --- | --- |
| Compare samples of what the guest would read | An old copy differs in few places |
| Accept a file that is newer than the mirror's start | An image that was made anew is newer |
| Leave the receipt as the mirror begins | It would outlive `qemu-img create`, which keeps the inode |

**A refusal did not end the attempt.** The destination kept the memory and waited for another QEMU, which libvirt cannot start under the same name. The source waited until somebody destroyed that domain. A QEMU that waits for a retry now exits if it cannot load the state, and the source asks for `retry` or `abandon` again.

**Tests.** The two retries in `tests/libvirt/test_libvirt_mirrors.py`.
