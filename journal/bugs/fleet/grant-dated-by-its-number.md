# A host that sat on its grant was not named after a planner's clock had been ahead

**Fixed.** Cost: that minute begins anew with each planner.

Found by an independent tester.

**How it showed.** A planner that was two hours ahead had once been in office. A later rollout did not name a host as held up 75 s after its grant.

**Cause.** A grant's number was taken for its time, but numbers never fall.

**Fix.** The planner times it by its steady clock.

**Test.** `Clocks.AHostThatSitsOnItsGrantIsNamedAfterAPlannerWasAhead`.
