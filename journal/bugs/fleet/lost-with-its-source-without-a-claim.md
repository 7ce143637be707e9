# A VM that went with its source was passed over if its move had no claim

**Partly fixed.** Cost: a drain also names a VM whose source had crashed unheard before the drain began. A rollout pauses once if an agent with a move by hand is merely down as it ends.

Found by an independent tester.

**How it showed.** A move by hand was in postcopy when its source crashed. If the reboot took over a minute, a rollout ran on, and a drain that had not heard the source succeeded. If the source was called `--dead`, the answer named no VM. Nor did a rollout pause for a VM that such a move kept for `retry`.

**Cause.** Only moves off a host that is out have claims. Without one, the source's `unknown` was dated by the move's start, which lay before the drain or the rollout. An old disk's records look the same.

**Fix.** The destination tells them apart: it still waits for that move. Such an ending now counts. And a move that a destination shows from a silent host gets a claim when that is called dead, or when a rollout would end without it. A kept VM needs no claim.

**What the fix brought.** After a failover, the claim for an unheard source noted an empty boot id, so that source seemed to have rebooted, and a safe drain exited with 13. It now notes none. Only the tester's own case shows that.

**What stays.** Another tester found that this needs the destination's word. Such a loss is still passed over if that is unheard just then or has gone down too, or if the source returns with an empty disk. The likely cure, a claim for every move that a planner sees in postcopy, was not tried.

**Tests.** `test_a_rollout_pauses_for_a_vm_that_has_gone_with_both_its_hosts` is expected to fail. `Fate.AnEarlierMoveCountsIfItsDestinationStillWaitsForASourceThatHasCrashed`, `Fate.ARolloutPausesForAVmThatAMoveByHandKeeps` and `Fate.AVmThatHasGoneWithASourceInServiceIsNamedToo`.
