# A restarted destination lets its source resume before it has heard of a boot

**Partly fixed.** Cost: until the source has had the last word, the VM boots at its destination only if an agent answers. And if a VMM has yet to attach to a restarted destination, a VM whose move has failed there in the pause stays paused for up to `migration.peer_timeout` longer.

Found by an independent tester of [an earlier fix](retry-missed-a-boot.md). The VM was handed over, the destination's VMM died before it had resumed it, and the VM was booted afresh there while the agent was down. The next agent answered the source before the new VMM had attached, and both copies ran.

**Cause.** With its own VMM dead the destination has no notice, so the boot left no note, and only the new VMM could tell of it. The agent did not wait for that.

**Fix.** It withholds such a refusal while the kernel shows a VMM that it has not heard from. That lasts for `migration.peer_timeout` from the agent's start, or `local.reattach_time` if that is longer. The latter alone was the first try, but its one second is shorter than the tester's stall.

**Second fix.** That left a VMM that stalls for longer still. Its lock does not say which VM it has, and to wait without end would let any stalled VMM keep other VMs paused. So the notice now outlasts the destination's VMM, and [the guard](../../decisions/one-boot-guard.md) refuses a boot that no agent sees. A VMM with the library of 17adea34 passes over that notice.

**Tests.** `test_a_boot_while_the_destinations_agent_is_away` in [test_refusals_and_boots.py](../../../tests/boot_guard/test_refusals_and_boots.py), and `test_a_destination_whose_vmm_has_died_lets_no_boot_go_unseen` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py).
