# An `uncordon` that was not confirmed was acted on

**Fixed.** Cost: a host is back in service some tens of milliseconds later.

Found by the audit.

**How it showed.** The witnesses were silent, and `uncordon` exited with 3. A VM was sent to that host all the same. `rollout
resume` was alike.

**Cause.** An erased mark had no version to wait for, nor had the rollout.

**Fix.** A blank mark stays until it is confirmed, and a rollout's moves wait for the version that started or resumed it.

**Tests.** `Rollout.NeitherAnUncordonNorAResumeIsActedOnUntilItIsConfirmed`.

**Failed attempt.** The first fix dropped a blank mark without a write, so etcd kept it. After a rollback a planner of 95c73a8
sent that host no VM. Found by an independent tester of the fleet's fixes. The removal is now stored, which costs one more write for each
host that is put back. A rollback in the moment between the two writes can still meet one. Test:
`Drain.LeavesNoMarkInTheStoreOnceItIsEnded`.
