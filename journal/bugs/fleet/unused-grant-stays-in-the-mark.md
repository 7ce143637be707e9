# A grant that was given back unused went on counting

**Fixed.** Cost: a reboot agent that gives the lock back and reboots all the same is asked for a second reboot. So is a host whose planner changes between its `steady-state` and its agent's first report.

The first two were found by an independent tester of the operator's side. The audit suspected the third.

**How it showed.** Three ways. A later crash counted as the patch. A host that had been called dead never got a turn again.
And `uncordon` gave a drained host a turn beyond the limits.

**Cause.** During a rollout, such a grant stayed in the host's mark.

**Fix.** It is dropped once the host has reported in the same boot. The host keeps its turn only if the limits gave it that.

**Tests.** `Rollout.ACrashAfterTheLockWentBackUnusedIsNoPatch`,
`.AHostThatWasCalledDeadIsOutAgainWithItsGrantAndThenWaitsForATurn`,
`.ADrainedHostThatGivesItsGrantBackUnusedHasNoTurnBeyondTheLimits`.

**Failed attempt.** If the agent was down from before the lock went back until after the crash, the crash still counted. Found by an independent tester of the fleet's fixes.
The planner saw the same as when a reboot agent comes up before the host's agent. Now each report says how long ago the host booted, and the planner compares that with when it took the lock back, by its own clock.
A later planner has no such time, and does not count the reboot. An agent of 95c73a8 does not say, and counts as before.
Tests: `test_a_crash_is_no_patch_after_the_lock_went_back_while_the_agent_was_down`, `Rollout.ABootIsAPatchOnlyIfItIsKnownToHaveComeBeforeTheLockWentBack`.

That dated the boot by one report, and so too late by the time that the report was on its way. On a busy machine a true reboot then passed for a crash, and the rollout waited for a second. Found by our CI, as a rare timeout of `test_a_rollout_is_not_done_without_a_host_that_was_away_as_it_began`.
The planner now asks for more reports, for up to 10 s, until it knows which came first. Test: `Rollout.ABootIsAPatchThoughTheFirstReportOfItWasLongOnItsWay`.
