# A rollout was done without the hosts that its planner had not heard

**Fixed.** Cost: the intent lists the cell's hosts. A retired one now has to be removed, with the new `uncordon --forget`, and one that is new to the cell joins a rollout that is under way.

Found by the audit.

**How it showed.** A host was away around an election, and `rollout start` came then. The rollout was "done, 5 of 5" in a
cell of 8.

**Cause.** A rollout took the hosts that this planner had heard, and nobody was added later.

**Fix.** The intent keeps every host that has reported, and a rollout is for all of them.

**Tests.** `test_a_rollout_is_not_done_without_a_host_that_was_away_as_it_began`,
`Rollout.WaitsForAHostThatWasAwayAsItBeganUntilThatIsForgotten`.

**Not chosen.** `uncordon --dead` could have removed the host, but one that is away for repair would then be left out in
silence again.

**Failed attempts.** Three, found by an independent tester of the fleet's fixes.
- `uncordon --forget` exited with 0 for a misspelt name. Now it is not found. Cost: so is a name that an earlier planner has
  forgotten. Test: `Rollout.ForgetsOnlyAHostThatItKnowsAndMayBeToldSoTwice`.
- After an upgrade from 95c73a8 the list is empty, so the first rollout still missed a host that was away. Now the witnesses are
  put on it, and any other host that brings a copy of the intent is named as left out, even once the rollout has ended. Test:
  `Rollout.MissesNoHostThatWasAwayWhenItsPlannersWereUpgraded`.
- Once the fleet's chaos allowed reboots outside a rollout, and its operator started the rollout again after each `uncordon`,
  neither would have noticed a false "done". Plain chaos now fails for such a reboot, and `--audit` checks
  `a_rollout_ends_only_without_hosts_that_were_cordoned`.

**The last gap.** Until such a host that is no witness was back, the first rollout after that upgrade said "done" without it. We had called that beyond fixing, since the older planner has left no record of it.
But the planner does know that its list may be short. So that rollout now pauses itself where it would end, and asks an operator to compare the list with the inventory. Cost: one `rollout resume` for each cell, once.
The test above had expected the rollout to run on, and now expects that pause.
