# A grant that was given back unused went on counting

**Fixed.** Cost: a reboot agent that gives the lock back and reboots all the same is asked for a second reboot.

The first two were found by an independent tester of the operator's side. The audit suspected the third.

**How it showed.** Three ways. A later crash counted as the patch. A host that had been called dead never got a turn again.
And `uncordon` gave a drained host a turn beyond the limits.

**Cause.** During a rollout, such a grant stayed in the host's mark.

**Fix.** It is dropped once the host has reported in the same boot. The host keeps its turn only if the limits gave it that.

**Tests.** `Rollout.ACrashAfterTheLockWentBackUnusedIsNoPatch`,
`.AHostThatWasCalledDeadIsOutAgainWithItsGrantAndThenWaitsForATurn`,
`.ADrainedHostThatGivesItsGrantBackUnusedHasNoTurnBeyondTheLimits`.
