# A refused resume named only the first cell's loss

**Fixed.** Cost: none.

Found by an independent tester.

**How it showed.** Two cells had each lost a VM during a pause. `rollout resume` named one, and succeeded when it was repeated.

**Cause.** Each planner refuses once, and the command printed only the first failure.

**Fix.** It prints them all.

**Test.** `test_a_resume_that_is_refused_names_the_loss_of_each_cell`.
