# A claim outlived the command and the host that made it

**Fixed.** Cost: version 7 of the protocol, with eight more bytes in a `Status`. A manager's VM needs a round trip of under 900 ms, and a late claim is renewed within 100 ms.

Found by the audit. The guide had admitted one form of it.

**How it showed.** `virsh resume` failed at the destination, and the source's agent later handed over all the same. Or the destination's host rebooted while the claim lay unread,
and the source handed a running domain over to nobody.

**Cause.** Nothing withdrew a claim, in the proxy or in either agent.

**Fix.** A claim is a lease at each step. The proxy's order says when it lapses, 500 ms on, so an agent that reads it late makes no claim. The destination sends back the latest time that
it has heard from the source, which heeds the claim for a second from then, on its own clock. So it does not matter where the claim was delayed. The proxy stops claiming two seconds before it fails the command.

**What is left.** A destination that is lost within that second can still be handed the VM: no protocol makes that time zero. A source of version 6 keeps every claim,
and of such a destination's claim we know only how long it has lain in our own socket.

**Test.** Those under "Claims" in `tests/libvirt/test_libvirt_handover.py`; `Managed.AClaimThatTheNetworkHasDelayedCountsForNothing` and the two after it; `BUG_MANAGED_CLAIM_NEVER_LAPSES` in the model.

**Wrong guess.** [The design](../../decisions/libvirt-handover.md) said that the source is in doubt for one trip. It was for as long as any stall.
