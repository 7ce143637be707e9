# One failed resume left the VM paused, and it was said to run

**Fixed.** Cost: a new exit code, 17, and the field `still_paused`. Such a move ends up to 30 s later.

Found by the audit. A tool had QEMU's disk open during a cancel. `cont` failed once, and the VM never ran again.

**Cause.** The resume counted as done whatever its result.

**Fix.** It is tried again for 2 s, or 30 s once the destination has promised never to run the VM. Then the status says `STILL PAUSED`, and only a `cancel` tries again. The trial patch tried for ever, which started a stale copy as soon as a VM that had been taken over let go of its disks. The model finds the old bug as `BUG_RESUME_IS_TRIED_ONCE`, and the simulator no longer excuses a failed resume.

**Test.** The first four of tests/handover/test_stays.py.

**Failed attempt.** An independent tester of the fixes moved such a VM again, as a drain would. That move failed and said "runs on at the source", and no `cancel` would resume the VM any more. `migrate` is now refused until a `cancel` has resumed it, which also keeps a stale copy from being run elsewhere. So a drain leaves it behind until then. `test_a_vm_that_is_still_paused_is_not_moved_until_it_has_been_resumed` shows it.
