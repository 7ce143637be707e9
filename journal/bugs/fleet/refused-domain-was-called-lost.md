# A domain that a draining host had turned away "may have been lost"

**Fixed.** Cost: the refused order still counts as a failed move of a rollout.

Found by an independent tester, as what was left of [an earlier bug](half-arrived-domain-called-lost.md).

**How it showed.** A `virsh migrate` to a draining host was refused by its cordon, or a start there by the fence. The planner ordered that short-lived QEMU moved, and the drain then called the domain perhaps lost. It had never run there.

**Cause.** The agent waited while a domain was arriving, and gave the order when that was over, also if it was over because the domain had gone. It did not wait at all for one that was starting.

**Fix.** It waits for both, and refuses the order unless the same QEMU is still there afterwards.

**Tests.** `OrderedMoves.AreRefusedForADomainThatIsStillStarting` and `.AreRefusedForADomainThatGoesWhileLibvirtdIsAsked`.
