# A safe domain "may have been lost" when libvirtd was not heard

**Partly fixed.** Cost: two fields in a claim and one in a report, and a fleet's agent asks libvirtd once about each domain that has come from a stream. A true loss is told up to 8 s later if its QEMU stays at the destination.

It came with [the one rule for a domain's fate](../../decisions/domain-fate.md), and an independent tester found it.

**How it showed.** A drain exited with 13, or a rollout paused, in two cases. An order could not reach the source's stopped libvirtd. Or QEMU's own migration succeeded while the source's agent was down, or had no read-only socket.

**Cause.** A libvirtd without a socket counted as one that might be moving the domain. And only the source's live event from libvirtd confirmed a move by QEMU.

**Fix.** A libvirtd that has neither a socket nor a pid file is off, and has no job. The order has then failed if QEMU says that the guest runs, and tells of no open move.

For QEMU's own migration the planner asks the destination. Each host reports its QEMUs that were started with `-incoming`, and whether libvirtd runs them with the incoming job over.
The claim notes the one that waits there while the source's QEMU is in precopy. Only that process proves an arrival, so a namesake that is booted or restored does not.
QEMU knows its destination by an address, so a host now also answers to the address from which it calls the planner.

At first the tester's case still failed: its precopy fell between two regular reports. The source now reports such a move at once, and the planner then asks the destination.

Two more cases were mended later. A domain that arrives paused counts too, under the libvirtd that started it. And an order for another emulator's domain has failed if libvirtd's folder shows that it was off all the while.

**What was weighed.** A host could report all its addresses, but a hostile one could then vouch for any move. To put off judging the source's `unknown` is unsafe: a rollout that starts meanwhile lists that ending as counted. So the ending is passed over, and the stored claim decides.

A move that no planner saw in precopy had nothing to tie it to a QEMU. Each host now also reports when those QEMUs were started. libvirt starts the receiver before the source begins, and a host has one domain of a name. So one that was started in the minute before the move began is its receiver, and a namesake that comes later is not. Both times are converted by the hosts' reports, so their clocks need not agree.

A VM that was shut down while its order came too late to be obeyed also counted as perhaps lost. The agent now tells of that order as of one that it has refused. With an agent stalled for 2 to 4 s, two of four drains exited with 13 on fa98b1fa, and none of four does now. `Uplink.IgnoresOrdersThatMayHaveOutlivedTheirLease` checks it.

**What stays.** If the order goes with its connection or its planner instead, nothing proves that no move began, since the source's disk may have missed one. The answer is also still "may have been lost" if the domain arrives paused and its libvirtd restarts, if the address is neither in the destination's certificate nor the one that it calls from, or if no planner saw the precopy and disks were copied for over a minute before it. Nothing else ties a QEMU there to this move, and a namesake must not pass for it. The source's own `status` says `unknown`, which is true.

**Tests.** `UnheardEnd.*`, and in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py) `test_an_order_that_cannot_reach_a_stopped_libvirtd_has_failed` and `test_a_drain_asks_the_destination_if_no_agent_has_heard_the_end_of_qemus_move`. `test_a_domain_that_has_arrived_unseen_by_both_agents_is_not_called_lost` was expected to fail, and now passes. It now waits until both agents report again before it asks, and so no longer covers a drain that is asked while the destination is still unheard. That drain says "may have been lost", which is all that anybody knows then, and a later one takes it back: `UnheardEnd.IsNoLossIfAQemuThatIsJustOlderThanTheMoveHasTheDomain` has that order. With the wait, the test still fails on fa98b1fa.
