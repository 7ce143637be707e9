# A resume that fails once lets a boot in, and the VM runs twice

**Partly fixed.** Cost, only for a VMM that locks whole images: two more writes of the mark and a flush at each `resume`. If it dies inside that call, the next boot needs the mark removed. No release had this bug.

Found by an independent tester. A destination's `resume` failed once, and the VM was booted on a third host during the second call. That call succeeded, and both ran.

**Cause.** [The first cure for VMMs that lock a whole image](fence-locks-out-its-vmm.md) took any failure for a sign of such a VMM, and let go of the lock.

**The first fix.** The library lets go only of an image that it has seen locked whole, for writing, when the VMM first named it. A destination sees its source's lock as it attaches, or reads a bit in the number of its source's entry.
Its own look is not enough: it may attach after the pause, and a `lockf()` lock is gone once the library has closed the image. But a boot could still come and go just before the VMM's own lock, or run beside a destination that locks less than its source did.

**The second.** Before it lets go, the library makes an entry in the mark fresh that stands in for the lock, and that refuses boots. After `resume` it makes that stale. A VMM that tells of its run by itself needs it only from then on.
We had rejected this, since it outlasts a crash. But the alternative was a second run, and nothing else is left: a lock on a whole file leaves no byte for ours, and on NFS `flock()` is in its way too.
A boot under 17adea34 does not heed the entry. It makes this copy stale, whose VMM [is then paused](storage-drops-the-lock.md).

**What is left.** If an old mark is put back just then, the storage has neither a lock nor an entry, as for a VM that is down, and a boot gets in. A fence directory keeps its lock throughout. `test_nor_does_one_get_in_there_if_the_mark_comes_back_old` is expected to fail.

**A limit.** A VMM that was never seen with its lock is locked out, as under 17adea34. The header says so.

**Tests.** `test_a_vmm_that_locks_nothing_keeps_the_lock_when_its_resume_fails`, `test_no_boot_gets_in_ahead_of_a_vmms_own_lock` and `test_if_it_dies_there_a_boot_needs_the_mark_removed` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py). The model finds `BUG_LOAN_HAS_NO_ENTRY`.
