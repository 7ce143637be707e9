# Upgrading the planners paused a rollout for a VM that was lost before it

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The new planner paused a rollout that one of 95c73a8 had begun, for a destination's old record of a loss.

**Cause.** That planner did not note when its rollout began, so every ending seemed later.

**Fix.** It goes by when that was last started or resumed.

Another tester brought it back by a rollback. A planner of 17adea34 starts a rollout without renewing what ours had noted of the hosts' clocks for an earlier one, and ours believed that. The rollout itself now says whether those times are its own.

**Tests.** `Rollout.OfAnOlderPlannerIsNotPausedForALossFromBeforeIt` and `Clocks.WhatAnEarlierRolloutHasNotedOfThemCountsForNoneOfTheLastReleases`.
