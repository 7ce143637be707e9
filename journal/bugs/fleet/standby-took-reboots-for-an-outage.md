# A standby took a host's reboots for an outage of the active planner

**Fixed.** It costs nothing. b1b81e6d has this bug.

A whole run of CI failed `test_a_watch_does_not_succeed_for_a_cell_that_never_began_the_rollout` under ThreadSanitizer. The logs show a standby taking over from a sound planner, just as the cell's only host came back from its reboot. The rollout then never ended.

**Cause.** A host tries the planners in order after each boot, and so calls a standby once. Three boots, 8.5 and 7.3 s apart, looked like a host that had kept calling for 12 s.
By reading, the new planner then could not know whether the lock had gone back before or after the boot, so it did not count that reboot, and waited for another. That is meant, and stays.

**Fix.** A standby counts only the calls of a host's present boot.

**Test.** `Seekers.DoNotCountAHostThatCallsOnceAfterEachBoot`.
