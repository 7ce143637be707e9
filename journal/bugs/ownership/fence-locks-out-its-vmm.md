# The fence locks out a VMM that locks its whole image

**Fixed.** Cost: [that of the entry which stands in for the lock](failed-resume-lets-a-boot-in.md).

Found by an independent tester. Such a VMM unlocks in `pause` and locks in `resume`. There the library's own lock refused it for ever, so a move lost the VM, and a cancel left it paused.

**Cause.** The library locks a byte of the image before it calls `resume`, through another open file.

**Fix.** During `resume`, the library lets go of its locks on images that the VMM is known to lock. Afterwards it takes those that the VMM has not.

**What failed.** At first it let go only after a `resume` that had failed, and called that again, so that no boot could come between the mark and an ordinary start. A VMM that waits for its lock, with `F_SETLKW`, never fails, and so still waited for ever. Since the mark keeps boots off, the first call can go without the lock.

**Tests.** `test_a_vmm_may_lock_its_whole_image_as_it_resumes` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
