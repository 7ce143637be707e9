# A destination that never ran marks one disk, and the only copy is refused

**Partly fixed.** Cost: one more write of the mark in the blackout, for each place.

Found by an independent tester. A VM had two disks, and writes to the second hung. The destination marked its run on the first, waited at the second, and was killed. The source was refused as stale.

**Cause.** The first write that the fence tried was the one that cannot be undone.

**Fix.** `take()` writes every mark back as it is, so storage that hangs or fails shows itself before any copy is made stale.

**What failed.** The design added the copy's own entry to every place first. But a boot is taken before its agent refuses it, so a supervisor's refused boots would have filled the mark with fresh entries, and pushed the paused copy out.

**The second fix,** for storage that begins to hang between the two writes. The destination's ledger outlives its VMM, and proves that it never ran the VM. Its agent already told the source so. Now the destination's entry has its attempt's id, and the source's agent passes the proof on to its VMM. That counts as fresh if the only entry after its own is that attempt's, and is still fresh. No operator's word can stand in for the proof.

**What is left.** A destination that loses power there, or a boot that dies there, leaves no proof. No write is atomic with the guest's first instruction, so that has to refuse a sound copy or admit a stale one. The proof also reaches only the source's own VMM, and not that of a `retry`, for which no cure was built. The copy is kept, and removing the mark frees it.

**Tests.** `test_a_qemu_that_is_killed_at_its_second_disk_has_not_marked_the_first` in [test_fence_waits.py](../../../tests/test_fence_waits.py), `test_a_qemu_that_is_killed_between_two_marks_leaves_its_source_fresh` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py), and `AProofThatADestinationNeverRanClearsItsSourceOfThatRunAlone`.
