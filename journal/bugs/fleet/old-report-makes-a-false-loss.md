# A VM "may have been lost" because its destination's report was late

**Fixed.** Cost: one more round trip before such a claim ends.

Found when `test_only_the_vms_own_arrival_lets_a_drain_succeed` failed on crowded cores. The cause is from the logs' times and by reading.

**Cause.** A source came back with an empty disk a second after its move had completed. The planner settled the claim by the destination's latest report, which can be older than the whole move.

**Fix.** When a source calls anew, its claims wait for a later report of their destinations.

**Test.** `Fate.AForgottenMoveIsNotJudgedByAnOldReportOfItsDestination`.
