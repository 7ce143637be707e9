# A wrong clock had a drain or a rollout count an earlier move, or pass over a loss

**Partly fixed.** Cost: five boot times in the intent, and one more time in each record of a move.

Found by reading. An independent tester also showed that a drain's deadline came early or late after a failover.

**How it showed.** A move failed on a host that no planner heard. A rollout began, and then that host's clock was set back, or a planner with a fast clock took over. The rollout counted the failure.

**Cause.** A move that no planner had heard of was dated by two wall clocks, and compared with a time of a third.

**Fix.** A record has its start by the monotonic clock too, also one of QEMU's own migration. And each intent says when its witnesses booted, by its planner's clock. The next planner dates the same boots, and [shifts the intent's times](../../../src/fleet/clocks.h) by the median of the differences.

**What was weighed.** The median of all wall clocks moves as hosts come and go, even without a failover. To count every loss that is news would lay an old disk's records on today's drain.

**What stays.** The wall clock still dates a move from before its host's last boot, and a move by QEMU until an agent has heard of it. That matters only if no planner heard the host as the drain or the rollout began. No clock but the wall's spans a boot, so nothing can cure it. Planners' clocks are not compared if they differ by less than a second, or if every witness has rebooted between them.

**Tests.** `WrongClock.*`, `Clocks.ADeadlineStaysWhereItWasUnderAPlannerThatIsAhead` and `test_a_rollout_counts_no_earlier_failure_though_a_clock_was_stepped`. `Attempts.AreDatedByTheMonotonicClockUntilTheNextBoot`. `test_nor_if_its_host_has_rebooted_with_a_clock_that_is_behind` is expected to fail.
