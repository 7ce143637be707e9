# A VM that was booted after a crash passed for the one that had been lost

**Fixed.** Cost: a VM counts as perhaps lost, until its source is uncordoned, if a host crashes during its move and nobody can tell how that ended. Each move changes the intent up to twice more.

Found by an independent tester of the operator's side.

**How it showed.** Both hosts lost power in postcopy, and the destination booted the VM afresh as it came up. The rollout counted the move as completed, and `drain` exited with 0.

**Cause.** The planner took any VM of that name for proof that the move had lost nothing.

**Fix.** A claim notes both hosts' boot ids, and both VMMs. A VM on a host that has rebooted since, or in another VMM, proves nothing.

**Tests.** `Rollout.TakesNoVmThatWasBootedAfterACrashForTheOneThatWasMoving`, `.TakesNoVmForArrivedThatStillWaitsOrHasAnotherVmm`.

**Failed attempt.** The boot ids alone were not enough, as the same tester showed. A copy that still waited for its memory passed for one that had arrived, and so did a VM whose VMM was restarted without a reboot.
Then only the destination's VMM was noted, and not stored, so that the next planner did not know it. An independent tester of the fleet's fixes found both. Test: `Drain.KnowsBothVmmsOfAMoveUnderTheNextPlannerToo`.
That tester also had a loss erased by the last report of a third host that was off, and by a destination that came back after it was called dead. Tests: `Drain.KeepsALossThoughAHostThatIsOffOrWasCalledDeadShowsThatName`, `.BelievesOnlyTheSourceOfAVmThatWasOnItsWayToADeadHost`.

A VM that was booted a little later, or on a third host, [still passed](later-boot-erases-a-loss.md).
