# A sound move to a forgotten host paused a rollout

**Open.** The rollout has to be resumed by hand.

Found by an independent tester.

**How it showed.** After `uncordon --forget`, the postcopy of a move by hand to that host "may have lost the VM".

**Cause.** The host counts as dead until it reports, which one that has left the cell never does.

**Fix.** None yet. One attempt raised the alarm only while the source says that the move is waiting. `Rollout.PausesForAMoveByHandWhoseSourceWasSilentWhenItsDestinationWasCalledDead` demands it without that, so it was taken out.

**Tests.** `RolloutAnswers.NorIsOneToAForgottenHostWhileItGetsOn` expects the failure.
