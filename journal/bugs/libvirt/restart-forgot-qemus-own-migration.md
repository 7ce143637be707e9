# A restart forgot that QEMU's own migration had moved a domain

**Fixed.** Cost: one small file beside the sockets for each such move, of the latest 256 orders.

Found by ourselves, by following up what [an earlier fix](../fleet/arrived-vm-may-have-been-lost.md) had left.

**How it showed.** A drain's order moved a domain by QEMU's own migration while the planners were down, and the source's agent restarted before they were back. `drain` exited with 13, and said that the domain may have been lost. It ran at its destination.

**Cause.** No ledger or record tells of such a move. The order's file was removed when its command had exited, so the ending was only in the agent's memory.

**Fix.** The file of an order that has moved its domain so is kept, with the time of its ending. The next agent shows that ending, and tells it to a new planner like any other.

**What stays.** The file lasts as long as the boot. If the host itself goes down before any planner has heard, nobody knows, and "may have been lost" is all that can be said.

**Tests.** `test_a_drain_succeeds_though_an_agent_restarts_before_it_has_told_of_qemus_own_migration` and `OrderedMoves.ThatQemuHasCarriedAreRememberedByTheNextAgents`.
