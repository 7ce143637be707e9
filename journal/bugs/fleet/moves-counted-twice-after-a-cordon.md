# Moves were counted twice if their host was cordoned while it was unheard

**Fixed.** Cost: that of [counting every move](moves-of-an-aborted-rollout-were-not-counted.md).

Found by two independent testers.

**How it showed.** After a failover an operator cordoned a host whose agent was down. When that came back, 2 failures became 4, and the rollout paused.

**Cause.** A new mark listed as counted only what this planner had heard from the host, which was nothing.

**Fix.** What a rollout has counted is kept apart from the mark.

**Tests.** `Rollout.CountsNoMoveAgainWhenItsHostIsCordonedUnheard`.
