# `rollout resume` went on over a lost VM that nobody had been shown

**Fixed.** Cost: after a failover, `resume` may be refused once for a loss that was shown before it.

Found by an independent tester of the operator's side.

**How it showed.** A move lost its VM while the rollout was paused and had no planner. A `resume` that waited for the next one succeeded, and LOST was never printed.

**Cause.** The loss only voided the order's ticket, and the command takes a new one by itself.

**Fix.** The intent says that its reason to stay paused is news. Until a status has shown that, `resume` is refused once, with the reason.

**Tests.** `Rollout.IsNotResumedOverALossThatNobodyWasShown`.
