# A sound move to a forgotten host paused a rollout

**Fixed.** Cost: the alarm for a true loss waits until the source has missed its destination, which it has long before an operator can call that dead. A cut in such a sound move still raises it.

Found by an independent tester.

**How it showed.** After `uncordon --forget`, the postcopy of a move by hand to that host "may have lost the VM".

**Cause.** The host counts as dead until it reports, which one that has left the cell never does.

**Fix.** The alarm is raised only while the source says that the move is waiting.

An earlier attempt at this was taken out, since three unit tests demanded the alarm without a wait. Their source was unlike any real one: it did not say that it waited for a destination that had been dead for seconds.

**Tests.** `RolloutAnswers.NorIsOneToAForgottenHostWhileItGetsOn`.
