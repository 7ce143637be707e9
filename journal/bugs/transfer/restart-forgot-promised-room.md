# A restarted destination gave one VM's room to another

**Fixed.**

Found by an independent test. A host had room for one of two VMs, and its agent was restarted while the first was in postcopy. The second was admitted and completed. The first then waited for memory, and could not be cancelled. A review found the same for huge pages on one NUMA node.

**Cause.** The promise of small pages was entered only as a move was prepared, and a move that is picked up is past that. The line for huge pages was in memory too: as the agent stopped, the first VM left it and the second began to allocate, and after the restart either could come first.

**Fix.** The ledger has all that a promise needs, so a move that is picked up enters it again. A new move is not admitted while another VM's arrival, which the history has as open since this boot, has yet to be picked up.
That wait lasts for `local.reattach_time`, since a VMM that has died never comes back. While the presence locks show a VMM that has not attached, it lasts for `migration.peer_timeout` more. An agent that stops closes the line for huge pages first.

**Cost.** If an arriving VMM died while the agent was down, a move in the first second after the start waits for the rest of that second.

**What is left.** A VMM that is stalled for longer than both times, or whose record the disk has lost, is counted only once it attaches.

**Tests.** `test_a_restarted_destination_keeps_the_room_that_it_has_promised`, with either VMM back first. For huge pages only the stop has a test, `NoWaitingVmTakesPromisedPagesAsTheAgentStops`: the order after a restart needs two NUMA nodes.
