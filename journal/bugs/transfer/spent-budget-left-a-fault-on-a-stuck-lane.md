# Once the budget for copies was spent, a fault was left on a stuck lane

**Fixed.** Cost: on a slow path, a frame of bulk that a vCPU waits for may be sent once more while the urgent lanes are idle.

Found by our own tests on a crowded machine, and then in 9 of 120 runs on four cores. With bulk stuck and `link.silence` at a minute, a vCPU waited until the test gave up. By default the lane would have been given up after 250 ms.

**Cause.** The bound on copies lets a frame be sent again for free only once a later one has come promptly. On starved hosts none did. Copies between urgent lanes used the budget up, and when all of them had arrived, nothing was left under way that could pay it back.

**Fix.** While no urgent lane has anything in flight, a frame that a later one has overtaken gets one more copy, however slow that one was.

**Tests.** `test_faults_are_served_without_bulk_though_a_chunk_is_stuck_halfway` then passed 60 of 60 such runs. `ResendsTest.WhatEvenASlowFrameHasOvertakenIsRescuedOnceNothingElseIsUnderWay` is aimed at the rule.
