# A boot is left to a fence that cannot refuse it

**Partly fixed.** Cost: a boot needs an operator's word while a host on the VM's way is silent, if the VM is fenced only by a directory, whose mark does not name the record's move. That is so if the source died before the pause, and after about 30 later moves.

Found by two independent testers of [the record of a departure](../../decisions/one-record-of-a-departure.md). The fence's directory was unmounted before a move, or the destination had none, or the source booted the VM before it had mounted it. That boot got in while either agent was down, and both copies ran.

**Cause.** The record said "fenced" on the word of the VMM that had left. But what counts is whether the VMM that boots shares a fence with the one that runs.

**The first fix** asked the source's VMM again as the move began and ended. That stays, for a pause that could not be marked.

**The second.** The mark has the answer: a saved state is fresh there until a run is noted. So a boot that finds a fresh saved state, or no mark, knows that its fence has missed the last run. It tells the agent, and the record becomes that of a VM without a fence. This also covers storage that only seems shared.

**The third,** for two finds of that fix's tester. Any old mark with a run in it passed, as one below the mount point. It now has to have a saved state of the record's own move, or one of the last release's library, which names none. And a VM that was moved while stopped leaves its saved state fresh, so its failover needed an operator's word. A QEMU that gets the VM and does not start it now adds an entry that says so, and makes nothing stale.

**Two bugs in that,** which its tester found. An image that a snapshot or a mirror has made since names no earlier move, so a sound failover was refused. Only the directory's mark has to name it now. At first any run on an image counted, and the tester then booted the image that a mirror had left behind. So an image has to have seen some move. One that the VM got after its last move needs an operator's word while a host is silent, and a former one that has seen a move still passes: no mark tells which of two moves came first. And a full mark dropped the entry of a stopped arrival first, and now keeps the latest.

**A wrong guess.** That the destination had to tell the source, for which the wire has no field.

**What is left.** An old mark still passes if it has a move by the last release's library. To refuse those too would have made the first failover of every VM after the upgrade need an operator's word, since a running VMM keeps its library. `pageferry run` used to ask before it had looked at the fence, and now looks first.

**Tests.** `test_a_vm_that_has_lost_its_fence_leaves_as_one_without` and the two after it, `test_no_boot_on_an_old_mark_below_the_mount_point` and `test_the_failover_of_a_vm_that_was_moved_while_stopped` in [test_departures.py](../../../tests/test_departures.py).
