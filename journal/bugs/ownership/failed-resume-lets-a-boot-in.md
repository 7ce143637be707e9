# A resume that fails once lets a boot in, and the VM runs twice

**Partly fixed.** Cost: one more open of an image when a VMM on the C API first names it, and a bit of each entry's number. No release had this bug.

Found by an independent tester. A destination's `resume` failed once, and the VM was booted on a third host during the second call. That call succeeded, and both ran.

**Cause.** [The cure for VMMs that lock a whole image](fence-locks-out-its-vmm.md) took any failure for a sign of such a VMM, and let go of the lock.

**Fix.** The library lets go only of an image that it has seen locked whole, for writing, when the VMM first named it. Such a VMM's own lock fails beside a boot. Any other keeps the library's lock throughout.
A destination sees its source's lock as it attaches, or reads a bit in the number of its source's entry. 17adea34 only compares numbers, so the format stands.

**What was rejected, by reading.** The destination's own look is not enough: it may attach after the pause, and a `lockf()` lock is gone once the library has closed the image. A word in the mark that keeps boots off would outlast a crash, and 17adea34 would not heed it. On NFS, `flock()` is in the VMM's way too.

**What is left.**
- Under a VMM that does lock its whole image, a boot can begin and end between the start of the second call and that lock. The stale copy then runs. A fence directory prevents that. Under 17adea34 every move of such a VMM lost the VM, which is worse.
- A VMM that locks nothing is taken for one that does, if an earlier VMM of the same boot did, or another program held such a lock as it attached.
- A VMM that was never seen with its lock is locked out, as under 17adea34.

**Tests.** `test_a_vmm_that_locks_nothing_keeps_the_lock_when_its_resume_fails` in [test_fence_locks.py](../../../tests/test_fence_locks.py), and `AResumeThatFailsKeepsTheLock`. `test_a_boot_ahead_of_a_vmms_own_lock_keeps_that_vmm_out` is expected to fail for a boot that ends. So is `test_a_vmm_keeps_the_lock_though_its_source_locked_the_whole_image` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py).
