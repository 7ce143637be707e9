# A cancel that the source's disk had missed was never told to the destination

**Fixed.** Cost: a source now acts on the note beside its sockets, and such an ending lacks its first reason and its times.

Found by an independent tester. A source's disk was full and its link down when a paused move was cancelled. Its VMM then exited, and its agent was restarted. It showed `cancelled`, but the destination went on waiting, and kept the memory until someone abandoned the move there. The VM was not harmed.

**Cause.** The record on the disk was still open, so no farewell was owed. [The note beside the sockets](unsaved-ending-opens-again.md) only showed the ending, and nothing was done on its word.

**Fix.** Once neither the VMM nor a keeper can bring the ledger, a source whose note says `cancelled` or `failed` closes the record and tells the destination, as it does when a later move shows that the VM stayed. The note has those endings only if the VM has run on at the source, so the destination's copy is stale. Only the agent's user can write it.

**Limits.** A reboot takes the note, and a noted `lost` is still only shown. Both belong to [that bug](unsaved-ending-opens-again.md).

**Test.** `test_a_cancel_that_outlasts_the_sources_agent_frees_the_destination` in [test_gaps_after_restarts.py](../../../tests/reporting/test_gaps_after_restarts.py).
