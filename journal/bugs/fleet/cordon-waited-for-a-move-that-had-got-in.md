# A host took a VM after its cordon was confirmed

**Fixed.** Cost: none.

Found by an independent tester of the operator's tools. A move had got in at its destination, and failed there when its source's agent died. After a change of planner, `cordon` of the destination exited with 0, and a `pageferry migrate` to it then completed.

**Cause.** A cordoned host stays open until the moves on their way have got in. Only the source's reports said that one had, and the new planner had none.

**Fix.** The claim says so too, since it has noted the destination's VMM. A move that no planner has seen arrive still counts as on its way.

**Test.** `ACordonDoesNotWaitForAMoveThatGotInUnderAnEarlierPlanner` in [rollout_test.cc](../../../src/fleet/rollout_test.cc).
