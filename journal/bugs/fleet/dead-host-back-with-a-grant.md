# A host that was called dead, and came back with its grant, was not counted as out

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** Two hosts held grants where one may.

**Cause.** The planner adopted only grants that the intent lacked.

**Fix.** Any host that reports and may reboot is out.

**Tests.** `Rollout.AHostThatWasCalledDeadIsOutAgainWithItsGrantAndThenWaitsForATurn`.
