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
