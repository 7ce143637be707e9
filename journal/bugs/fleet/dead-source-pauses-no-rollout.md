# A rollout went on though a VM had gone with its source

**Fixed.** Cost: `uncordon --dead` of a host with a move under way pauses a rollout, even if that move had yet to pause its VM.

Found by an independent tester of the operator's side.

**How it showed.** A source lost power for good in the pause, or both hosts in postcopy. After `uncordon --dead` the rollout ran on, and counted no failure.

**Cause.** The claims of a dead source were dropped unjudged, and a destination that gives such a move up says `unknown`, of which planners hear only from sources.

**Fix.** Each such move counts once: as completed if there is proof of its arrival, and otherwise as one that may have lost its VM.

**Test.** `Rollout.PausesOnceForAVmWhoseSourceIsCalledDead`.
