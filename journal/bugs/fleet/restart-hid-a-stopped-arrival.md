# A planner's restart hid a VM that had arrived stopped

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** A move by hand arrived stopped while the planners restarted, and the rollout ran on.

**Cause.** Only a move that this planner had watched, or that had a claim, was checked for that.

**Fix.** Every move that a rollout counts is.

**Tests.** `RolloutAnswers.AVmThatArrivedStoppedBetweenTwoPlannersPausesIt`.
