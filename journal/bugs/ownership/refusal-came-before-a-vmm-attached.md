# A restarted destination lets its source resume before it has heard of a boot

**Partly fixed.** Cost: if a VMM has yet to attach to a restarted destination, a VM whose move has failed there in the pause stays paused for up to `migration.peer_timeout` longer.

Found by an independent tester of [an earlier fix](retry-missed-a-boot.md). The VM was handed over, the destination's VMM died before it had resumed it, and the VM was booted afresh there while the agent was down. The next agent answered the source before the new VMM had attached, and both copies ran.

**Cause.** With its own VMM dead the destination has no notice, so the boot left no note, and only the new VMM could tell of it. The agent did not wait for that.

**Fix.** It withholds such a refusal while the kernel shows a VMM that it has not heard from. That lasts for `migration.peer_timeout` from the agent's start, or `local.reattach_time` if that is longer. The latter alone was the first try, but its one second is shorter than the tester's stall.

**What is left,** for a VM without [a fence](../../decisions/fence.md). A VMM that stalls for longer still. Its lock does not say which VM it has, and any local user can take one. To wait without end would let any stalled VMM, or a stranger, keep other VMs paused. A notice that outlasts the destination's VMM would close the gap for a VMM that can write a note. That changes when boots are refused, and has not been tried.

**Tests.** `test_a_boot_while_the_destinations_agent_is_away` in [test_refusals_and_boots.py](../../../tests/test_refusals_and_boots.py), and the two that follow it, of which the last is expected to fail.
