# A hot-plug freezes a running guest while the fence's directory hangs

**Fixed.** Cost: one more read of the directory's mark at each renewal. No release had this bug.

Found by an independent tester, who plugged in a device that is no disk.

**Cause.** A plug takes the fence's mutex under QEMU's big lock, and [the renewal](storage-drops-the-lock.md) held that as it hung.

**Fix.** The renewal first reads the directory without the mutex, and so hangs there. Only a hang that begins in the instant between that read and the renewal's own still holds a plug up, as any hang does a `stop`.
To leave the plug's mark to the renewal's thread would let a guest write an unmarked image for 2 s.

**Tests.** `test_a_plug_does_not_wait_for_a_directory_that_hangs` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
