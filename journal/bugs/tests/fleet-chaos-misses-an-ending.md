# The fleet's chaos missed the end of a move, and blamed the rollout's count

**Fixed.** Cost: none. The bug was in the lab.

Found by `chaos fleet --audit --hosts 10`, seed 2868060571.

**How it showed.** `the_rollout_counts_each_move_once: it counts 28 of 27`. Both agents' logs and both VMMs show that the
28th move completed.

**Cause.** The lab asks an agent for its moves and then kills it. This one had a full disk, and its move ended in between.

**Fix.** A move whose source has no ending, and whose VMM there was then told that it had moved, is recorded as completed.
The check is unchanged.

**Tests.** `test_a_move_that_only_its_vmm_saw_complete_is_recorded_so`.
