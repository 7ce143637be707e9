# A destination that never ran marks one disk, and the only copy is refused

**Partly fixed.** Cost: one more write of the mark in the blackout, for each place.

Found by an independent tester. A VM had two disks, and writes to the second hung. The destination marked its run on the first, waited at the second, and was killed. The source was refused as stale.

**Cause.** The first write that the fence tried was the one that cannot be undone.

**Fix.** `take()` writes every mark back as it is, so storage that hangs or fails shows itself before any copy is made stale.

**What failed.** The design added the copy's own entry to every place first. But a boot is taken before its agent refuses it, so a supervisor's refused boots would have filled the mark with fresh entries, and pushed the paused copy out.

**The second fix,** for storage that begins to hang between the two writes. The destination's ledger outlives its VMM, and proves that it never ran the VM. Its agent already told the source so. Now the destination's entry has its attempt's id, and the source's agent passes the proof on to its VMM. That counts as fresh if the only entry after its own is that attempt's, and is still fresh. No operator's word can stand in for the proof.

**The third,** for a `retry`, whose VMM is at the destination. The agent there has that proof in its history, and now passes it on in the next attempt's ledger. We had thought that the source would have to send it. `Hello.after` names the attempt, but is no proof: a `take-back` on a false word sets it too.

**The fourth,** for a `retry --to` another host. The source has that proof in its ledger, and from version 11 of the wire its `Hello` names the attempt. That costs 8 bytes.
Its tester found that a retry which failed at its load replaced the proof, though it had marked nothing. The source now replaces a proof only for an attempt that it has handed the VM, and a destination prefers the source's proof to its own history.

**What is left.** A destination that loses power there, or a boot that dies there, leaves no proof, and no fix is possible: a death just before the guest's first instruction and one just after it leave the same bytes on the storage. So the fence has to refuse a sound copy or admit a stale one.
An agent of fa98b1fa passes no proof on, and a proof covers one attempt, so a second destination that is handed the VM and fails too still bars a third. So does one that dies there without the source hearing of it, if an earlier attempt has failed. In each case the copy is kept, and removing the mark frees it.

**Tests.** `test_a_qemu_that_is_killed_at_its_second_disk_has_not_marked_the_first` in [test_fence_waits.py](../../../tests/fence/test_fence_waits.py), `test_a_qemu_that_is_killed_between_two_marks_leaves_its_source_fresh` and the four after it, of which one is expected to fail, in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py), and `AProofThatADestinationNeverRanClearsItsSourceOfThatRunAlone`.
