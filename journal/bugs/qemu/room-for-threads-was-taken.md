# QEMU aborted if the room for its threads was taken in the pause

**Fixed.**

**How it showed.** A test held the flush of the disks, lowered the QEMU's `RLIMIT_NPROC`, and let go. QEMU aborted as it started its migration's thread, and the VM was lost.

**Cause.** The adapter checks for room before the stop, but the limit is shared with other processes, and nothing can reserve a thread.

**Fix.** The adapter stands ahead of `pthread_create()`. From that check until the end of the save, a call that fails with `EAGAIN` is repeated, and QEMU's stderr says so. The guest stands still meanwhile. At other times the call fails as it did.
The check stays, since a VM that is short of threads beforehand should not be stopped at all.

**Not chosen.** To keep the check's threads alive and end one just before each of QEMU's begins. That only narrows the gap.

**Test.** `test_a_save_waits_for_the_room_for_threads_that_was_taken_in_the_pause`.
