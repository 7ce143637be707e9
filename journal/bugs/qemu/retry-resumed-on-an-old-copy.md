# A retry resumed a domain on an old copy of its disk

**Partly fixed.** An old volume at the destination of a retry still passes if the source's QEMU has seen none of the writes that it lacks, as when the guest has written nothing since it booted. Cost: see [the decision](../../decisions/last-writes-identify-a-disk.md). A retry needs a copy by hand if the first destination died before it had loaded the state, had the adapter of fa98b1fa, or has no extended attributes. It refuses a copy on a volume with another id of the same kind, and on any volume but the source's own if the source had the adapter of fa98b1fa.

**How it showed.** In an independent test both QEMUs of a move with `--copy-storage-all` died. `retry --to` a third host completed, on the image that the domain had left there earlier. An image that was made anew at the first destination passed too.

**Cause.** The saved state said that the disk was copied, and whoever loaded it skipped the top image. No mirror runs in a retry.

**Fix.** A disk counts as copied only if both ends say so. A destination says so of the images that libvirt had exported when it began to wait. It has to remember them, since libvirt may stop its NBD server before the load.

The usual rule for a copy would then refuse the sound retry, at the first destination: a mirror's qcow2 has another layout and length, and may be older than the source's last flush. So the QEMU that took the mirror leaves a receipt as it loads, in an attribute of the file. The receipt is a hash of the state and of the file's length and time. A later QEMU that loads that state accepts the file if the receipt still fits.

| option | why not |
| --- | --- |
| Compare only samples of what the guest would read | An old copy differs in few places |
| Accept a file that is newer than the mirror's start | An image that was made anew is newer |
| Leave the receipt as the mirror begins | It would outlive `qemu-img create`, which keeps the inode |

**The first fix left the rest to the rules for shared storage.** Those take "not sampled" for "equal", and a newer file with equal samples for a copy. In another independent test a retry still completed on an empty disk if either end was an NBD volume, and on a raw file that was made anew if the guest's writes lay between the samples. An image without the mirror or a receipt now has [a rule of its own](../../../src/base/disk_traits.cc):

| at the destination | what it needs |
| --- | --- |
| A file | To be the source's, or to have its length and very time, as after `cp -p`. Samples do not count |
| A block device or a network volume | No other id than the source's, and the same data in up to 40 sectors that the mirror wrote, among them the guest's last writes. So a raw volume that got the copy of a qcow2 passes. If the source knows no sector, the same id |

An id alone is not enough, since each host's NBD server may use one name for its own volume. Refusing all volumes would be safe, but would leave no retry to a domain that has only volumes. A volume has no place for a receipt, and QEMU has no folder of its own on the host.

**The samples froze a guest whose storage hung.** At first the source read 32 samples through QEMU, in the pause and under the big lock. An independent test stopped the server of a base that the guest never touched, and moved the overlay with `--copy-storage-inc`. fa98b1fa moves that domain. The source then sampled no disk that has a base, but a top image whose reads hung still froze the guest, and an old copy passed if it differed between the samples. The source now reads nothing. It [notes what the mirror writes](../../decisions/last-writes-identify-a-disk.md).

**What is left** would need the whole volume to be read in the retry.

**A refusal did not end the attempt.** The destination kept the memory and waited for another QEMU, which libvirt cannot start under the same name. The source waited until somebody destroyed that domain. A QEMU that waits for a retry now exits if it cannot load the state, and the source asks for `retry` or `abandon` again.

**Tests.** The retries in `tests/libvirt/test_libvirt_mirrors.py`, and the two tests of hanging storage there. `test_a_retry_refuses_a_volume_that_lacks_a_write_from_before_the_boot` is expected to fail.
