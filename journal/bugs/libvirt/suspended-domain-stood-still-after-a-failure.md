# A domain that was suspended in mid-move stood still after the move had failed

**Fixed.** No cost. virsh still returns only when the destination has heard of the ending.

Found by an independent tester.

**How it showed.** The domain was suspended in precopy, as by Nova's force-complete, and the destination's agent died in the blackout. The move failed, and `status` advised `virsh resume`, which timed out on libvirt's job. The guest stood still until that agent was back.

**Cause.** libvirt runs such a domain when it hears of the failure. But it [has heard "completed"](saved-domain-lost-with-its-qemu.md), and waits at the destination. The adapter runs only a guest that it has stopped itself.

**Fix.** The proxy notes a `stop` that stops the guest during the move. If the domain then stays, after that "completed" and before all of it was offered, the proxy gives the `cont` that libvirt would give.

**Not chosen.** To have the destination give up a silent agent. That needs one more timeout, and does not help if that host hangs.

**What is left.** Without `--live`, libvirt stops the domain before the move begins. The proxy cannot tell that from a domain that is to stay paused, so it still waits for libvirt.

**Tests.** `test_a_suspended_domain_runs_again_though_the_destination_is_silent`, `Leaving.ADomainThatWasSuspendedInMidMoveRunsIfItStaysBeforeItIsOfferedWhole`.
