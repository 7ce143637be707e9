# `uncordon` did not end a drain that FleetLock had begun

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** It exited with 0, and the host went on draining, with the cell's one unplanned turn.

**Cause.** It kept any turn.

**Fix.** It ends a turn that has no grant and is not a rollout's.

**Tests.** `Rollout.AnUncordonEndsADrainThatAskingBegan`.
