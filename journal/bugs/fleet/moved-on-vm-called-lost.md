# A source calls a VM lost that has arrived and moved on

**Fixed.** Cost: a source that has sent everything says `unknown` also where the VM really is lost, and `PageferryVmLost` does not fire for that.

Found by an independent tester of the operator's commands. The source was cut off at the very end, the VM moved on, and the destination came back with an old or empty disk. The source waited until it was abandoned, and then said `lost`.

**Cause.** The VM's next migration replaces the ledger, so only that disk knew of the arrival. And `abandon` said `lost` of what it could not know.

**Fix.** The ledger counts the final bytes that have been sent, acknowledged or not. Once that is as much as the VM has, the source says `unknown` after an `abandon`, after its memory is cut short, and after a destination that is unsure itself.
The count includes what was sent twice, so it errs towards `unknown`. The wait itself has no cure: nobody knows any more.

**Tests.** `test_a_source_does_not_call_a_vm_lost_that_has_arrived_and_moved_on`. `test_a_vm_is_not_abandoned_for_a_moments_silence` shows that it still says `lost` where it knows.
Two older tests expected `lost` of a source that had sent everything, and now expect or allow `unknown`.
