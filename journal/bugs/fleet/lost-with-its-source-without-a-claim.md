# A VM that went with its source was passed over if its move had no claim

**Fixed.** Cost: a few writes of the intent for each move by hand. A drain waits for a loss from before it while the destination still does. A rollout pauses once if, as it ends, a source is silent in postcopy, or both hosts of a move are: nobody can tell that from a loss.

Found by an independent tester.

**How it showed.** A move by hand was in postcopy when its source crashed. If the reboot took over a minute, a rollout ran on, and a drain that had not heard the source succeeded. If the source was called `--dead`, the answer named no VM. Nor did a rollout pause for a VM that such a move kept for `retry`.

**Cause.** Only moves off a host that is out have claims. Without one, the source's `unknown` was dated by the move's start, which lay before the drain or the rollout. An old disk's records look the same.

**The first fix** asked the destination: it still waits for that move. So a move that it showed from a silent host got a claim when that was called dead, or when a rollout would end.
Another tester broke that in four ways, since the destination can be unheard or down too, and a source can return with an empty disk. It also paused a rollout over a move that was only in precopy. And after a failover the claim noted an empty boot id, so a safe drain exited with 13.

**Fix.** The claim is stored while the hosts can still tell. A move gets one when either shows it past precopy, or when both fall silent. The rules for a drain's own moves then apply. A destination that waits for a source that is called dead, or has forgotten the move, pauses a rollout at once.

**What that brought.** A tester found two new bugs. A domain's claim held its destination until its source was back, as one for our own order must, since the command may try again. So a claim now says if it is only watched. And a move that its destination had given up was claimed when that fell silent too, so its last report now counts.

**What was weighed.** A claim from a move's start. Each crash in precopy would then hold a domain's destination from its reboot, and a planner that dies just before would still leave a gap. We had hoped to delete `Host::undated`, but it still serves a move that no planner saw.

**The limit.** If no planner heard either host from precopy on, the move began before the drain or the rollout, and the destination is silent or has forgotten it, the source's record is that of an old disk in every bit. It does not count.

**Tests.** `MoveByHand.*`, [test_unheard_losses.py](../../../tests/fleet/test_unheard_losses.py), `Fate.AnEarlierMoveCountsIfItsDestinationStillWaitsForASourceThatHasCrashed`, `Fate.ARolloutPausesForAVmThatAMoveByHandKeeps` and `Fate.AVmThatHasGoneWithASourceInServiceIsNamedToo`.
One older test had a rollout go on though the destination had come back without the move. It now expects that only if the destination has it.
