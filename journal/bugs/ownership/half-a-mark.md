# A destination that never ran marks one disk, and the only copy is refused

**Partly fixed.** Cost: one more write of the mark in the blackout, for each place.

Found by an independent tester. A VM had two disks, and writes to the second hung. The destination marked its run on the first, waited at the second, and was killed. The source was refused as stale.

**Cause.** The first write that the fence tried was the one that cannot be undone.

**Fix.** `take()` writes every mark back as it is, so storage that hangs or fails shows itself before any copy is made stale.

**What failed.** The design added the copy's own entry to every place first. But a boot is taken before its agent refuses it, so a supervisor's refused boots would have filled the mark with fresh entries, and pushed the paused copy out.

**What is left.** Storage that begins to hang between the two writes. No write is atomic with another or with the guest's first instruction, so a death there has to refuse a sound copy or admit a stale one. The copy is kept, and removing the mark frees it.
Two ways round were weighed. A last write that says "it did start" is missing both after such a death and after a crash of the host that has lost it, unless it is flushed, and then it is the new last write. And a second disk that still calls the copy fresh proves nothing: so does each host's own disk, or one that the other VMM lacked.

**Tests.** `test_a_qemu_that_is_killed_at_its_second_disk_has_not_marked_the_first` in [test_fence_waits.py](../../../tests/test_fence_waits.py). `test_a_qemu_that_is_killed_between_two_marks_leaves_its_source_fresh` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
