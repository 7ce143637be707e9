# A source calls a VM lost that has arrived and moved on

**Open.** No cure has been tried yet.

Found by an independent tester of the operator's commands. The source was cut off at the very end, the VM moved on, and the destination came back with an old or empty disk. The source waits until it is abandoned, and then says `lost`.

**Cause.** The VM's next migration replaces the ledger, so only that disk knew of the arrival. And `abandon` says `lost` of what it cannot know.

**A cure to try.** Note in the ledger when all memory has been sent, and show an `abandon` after that as `unknown`. Meanwhile the runbook says to look for the VM on every host.

**Test.** `test_a_source_does_not_call_a_vm_lost_that_has_arrived_and_moved_on`, an expected failure.
