# A grant that was given back unused went on counting

**Partly fixed.** Cost: a reboot agent that gives the lock back and reboots all the same is asked for a second reboot.

The first two were found by an independent tester of the operator's side. The audit suspected the third.

**How it showed.** Three ways. A later crash counted as the patch. A host that had been called dead never got a turn again.
And `uncordon` gave a drained host a turn beyond the limits.

**Cause.** During a rollout, such a grant stayed in the host's mark.

**Fix.** It is dropped once the host has reported in the same boot. The host keeps its turn only if the limits gave it that.

**Tests.** `Rollout.ACrashAfterTheLockWentBackUnusedIsNoPatch`,
`.AHostThatWasCalledDeadIsOutAgainWithItsGrantAndThenWaitsForATurn`,
`.ADrainedHostThatGivesItsGrantBackUnusedHasNoTurnBeyondTheLimits`.

**Still open.** If the agent is down from before the lock goes back until after the crash, the crash still counts as the patch.
Found by an independent tester of the fleet's fixes. The planner sees the same as when a reboot agent comes up before the host's agent. Not
counting those could reboot a host for ever, and refusing `steady-state` meanwhile would leave the grant in force, with the same
result. A cure needs the time of the boot in each report, which was not tried for lack of time. Expected to fail:
`test_a_crash_is_no_patch_after_the_lock_went_back_while_the_agent_was_down`.
