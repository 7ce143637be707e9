# The mark on an image is never flushed

**Fixed.** Cost: one `fsync` of each image in the blackout, and at a boot that follows an earlier run.

Found by an independent tester, on a copy of an ext4 device. It had the destination's flushed write, and a mark which said that the VM had not run since its pause.

**Cause.** No `fsync` followed `fsetxattr`, and QEMU's `fdatasync` leaves attributes out.

**Fix.** A write that makes another copy stale is flushed before the guest runs.

**Tests.** `test_a_guest_runs_only_once_the_mark_on_its_image_is_flushed` in [test_fence_errors.py](../../../tests/fence/test_fence_errors.py).
