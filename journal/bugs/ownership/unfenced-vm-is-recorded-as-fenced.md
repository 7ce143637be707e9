# A boot is left to a fence that cannot refuse it

**Partly fixed.** Cost: a VM that has not run since its last move, as one that arrived paused, needs an operator's word to boot at its source while its destination is silent.

Found by two independent testers of [the record of a departure](../../decisions/one-record-of-a-departure.md). The fence's directory was unmounted before a move, or the destination had none, or the source booted the VM before it had mounted it. That boot got in while either agent was down, and both copies ran.

**Cause.** The record said "fenced" on the word of the VMM that had left. But what counts is whether the VMM that boots shares a fence with the one that runs.

**The first fix** asked the source's VMM again as the move began and ended. That stays, for a pause that could not be marked.

**The second.** The mark has the answer: a saved state is fresh there until a run is noted. So a boot that finds a fresh saved state, or no mark, knows that its fence has missed the last run. It tells the agent, and the record becomes that of a VM without a fence. This also covers storage that only seems shared.

**A wrong guess.** That the destination had to tell the source, for which the wire has no field.

**What is left,** as a tester of this fix showed. No cure was built for either. Any old mark with a run in it passes, as one below the mount point: it would have to name the record's move. And `pageferry run` asks before it has looked at the fence, so QEMU opens its images before this refusal.

**Tests.** `test_a_vm_that_has_lost_its_fence_leaves_as_one_without` and the two after it in [test_departures.py](../../../tests/test_departures.py).
