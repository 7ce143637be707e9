# A rollout ran on over a domain that a move had left paused

**Fixed.** Cost: a planner hears of such an ending up to 3 s later. Until the domain is resumed, its drain says that it may have been lost.

Found by an independent tester.

**How it showed.** A `virsh migrate` failed after the offer, and libvirt did not run the domain again. `status` said `STILL PAUSED`, but the rollout counted one plain failure. When that QEMU died, the drain exited with 0.

**Cause.** Only `status` added the domain's present state to its move. The planner also left domains out of the VMs that are at risk.

**Fix.** Lists and reports go by [the one rule for a domain's fate](../../decisions/domain-fate.md) too. A planner judges an ending once, so the agent holds it back until libvirt has resumed the domain or has had its 3 s. A drain keeps the domain as a possible loss until that same QEMU says that it runs. A planner of 17adea34 only pauses the rollout.

**Tests.** `test_the_fleet_hears_of_a_domain_that_virsh_has_left_paused` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
