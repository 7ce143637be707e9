# The fence locks out a VMM that locks its whole image

**Partly fixed.** Cost: a `resume` that fails is called once more at once, if the VMM locks a whole image.

Found by an independent tester. Such a VMM unlocks in `pause` and locks in `resume`. There the library's own lock refused it for ever, so a move lost the VM, and a cancel left it paused.

**Cause.** The library locks a byte of the image before it calls `resume`, through another open file.

**Fix.** If `resume` fails, the library lets go of its locks on [images that the VMM is known to lock](failed-resume-lets-a-boot-in.md), calls it again, and then takes those that the VMM has not. If that fails too, it looks for a run in between. At first it then dropped all its locks, and an independent tester booted the VM beside it: see `AResumeThatFailsKeepsTheLock`.

**Why not always let go.** A boot could then come between the mark and the guest's start, in every move of a VMM that locks nothing.
A VMM that waits for its lock, with `F_SETLKW`, never fails and so still waits for ever. Nothing tells it from one that waits for a page.

**Tests.** `test_a_vmm_may_lock_its_whole_image_as_it_resumes` in [test_fence_locks.py](../../../tests/test_fence_locks.py). `test_a_vmm_may_wait_for_a_lock_on_its_whole_image` there is expected to fail.
