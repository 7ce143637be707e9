# A state that the mark no longer names runs

**Partly fixed.** Cost: one entry of a full mark, and a word of the ledger.

Found by reading, and then shown. A copy was kept for `retry`. The VM was booted afresh, moved 33 times and stopped. A `retry`, on a false word, then ran the old copy.

**Cause.** The mark has 32 entries. A VMM that has seen its entry can tell that it was pushed out, but one that loads the state only later cannot.

**Fix.** A full mark also keeps the time of the VM's latest save. A destination knows how long ago its move began, from the source's heartbeats. If the mark does not name its state, but has seen a save since then, the VM has gone on without this copy.
At first backing images were held to this too, though they never name a state, and a tester had a move refused by a clock that was ahead. Only this corner rests on clocks. One that is behind by as long as those 30 moves took admits the copy, as before. One that is ahead by more than the time between two moves can refuse a state that was saved without the fence, until the time has caught up.

| not chosen | why |
| --- | --- |
| To refuse a state that a full mark does not name | That is also how a VM looks that comes from a host without that fence |
| A larger mark | It only moves the limit |
| To drop first the states that were resumed and have moved on | So does that, and a source that never heard of the ending still has such a state |
| To send the entry's number with the machine's traits | The destination would also have to know that both read the same mark |

**A file from `virsh save`** does not say when it was written, and so ran after about 30 later moves. Since the time covers the states of moves, a full mark now drops those first, down to the latest eight. The file's entry then outlasts any number of moves and boots.
To give the file's own time to the rule above was weighed, and not built. The mark names no snapshot with memory, and is full after some 30 boots or moves. From then on, one move would bar the restore of every earlier snapshot. And a copy of the file has a new time.

**A failed attempt,** in [a patch](mark-forgets-a-state.patch). A stream carries the guest's clock, so one entry can keep the range of the clocks of all streams that were ever noted. A full mark then refuses a stream in that range which it does not name.
In unit tests, that refused the first of 100 saves and admitted the last. But it also refused two sound streams: a snapshot with memory from among those saves, and one that was saved without this mark, as for a block migration back onto an old image. A second range could spare the snapshots. Nothing spares the other, since the clock starts anew at each boot, and in postcopy that refusal would lose the VM.
A whole cure needs a stream that says which mark has noted it. That takes a section of its own, which a QEMU without the adapter could not load.

**The third fix.** The adapter can tell a save from a migration by QEMU itself under libvirt, whose stream is loaded at once or never. Such an entry now has no random bits in its number, and a full mark drops it as it does a move's. So only saves push a saved file out. Older adapters read the entry as before. `ASavedFileStaysStaleAfterAnyNumberOfTheVmmsOwnMigrations` shows it.

| weighed for the saves, and not built | why |
| --- | --- |
| A tag in the lowest bits of the guest's clock, which says that a mark has noted the stream | A snapshot with memory is the same stream until the guest runs on. It would be tagged too, and refused once the mark is full |
| A second attribute with the dropped saves | It only moves the limit, and takes a new store on files, on RBD and in the directory |
| A filter of the dropped saves within the mark | Its false hits refuse sound snapshots |
| The time of the save on the host's own disk, which would also cover [a fence that fails during the save](qemus-stream-makes-a-copy-fresh.md) | QEMU may not write there, the hook is not told the stream's name, and it helps only a restore on that host |

**What is left.** Such a file runs after about 20 later saves, or migrations by QEMU itself under the adapter of fa98b1fa.

**Tests.** `test_a_stale_state_is_refused_after_more_moves_than_the_mark_holds` and the one after it in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py). The last two of [test_libvirt_fence_streams.py](../../../tests/libvirt/test_libvirt_fence_streams.py), of which the second is expected to fail.
