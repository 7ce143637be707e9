# A `take-back` that the fence refused lost the VM

**Fixed.** Cost: one byte of the ledger. A true `take-back` whose resume cannot begin, as while a dead host's lock lingers, has to be given again, where it used to end `STILL PAUSED`. A wrong one keeps the lanes down for as long as the resume is tried: 2 s, unless the fence's storage hangs.

Found by an independent tester of the fence.

**How it showed.** The VM runs at its destination in postcopy, behind a cut, and an operator wrongly says `take-back`. The fence kept the source's copy from running. But when the link returned, the source sent nothing, and the VM waited for ever.

**Cause.** `SourceHandover::take_back` ended the move before the fence was asked.

**Fix.** The order is noted in the ledger, keeps every lane down, and has the VMM told to resume. The move ends once that succeeds, or the VMM has noted that it began. If every try fails before that, or the VMM dies first, the order is called off, `status` says why, and the move goes on. A VMM's user can start the VM after a failed resume, so the note is watched from then on. The last release's library writes that note too.

A source without a VMM has nobody to ask, and leaves its attempt as before. If the VM does run there, `retry` joins that attempt again, and the move completes.

**Not chosen.** A command that only asks the fence. Running VMMs would not know it, and its answer is old news by the time of the resume.

**What the first draft got wrong.** It had been written without being built.
- It waited for the resume under libvirt too. But after the offer of a whole domain the resume waits for libvirt's job, which waits for the ending. That destination needs nothing more, so there the order still ends the move at once.
- It left the attempt if the VMM died before it had answered. Killing a VMM that hangs at its fence would then have cut the running VM off.

**Tests.** `test_a_move_goes_on_after_a_refused_take_back` in [test_wrong_orders.py](../../../tests/fence/test_wrong_orders.py), `TakeBack` in [handover_test.cc](../../../src/core/migration/handover_test.cc), the simulator's family `fenced` with two planted bugs, and the model's search `FENCED` with two more.
