# The time left jumps after a restart of the agent

**Fixed.** Cost: one more mark in the ledger, which the last release passes over.

Found by an independent tester: it went from 4 s to 79 s, though it is promised never to rise faster than the clock.

**Cause.** A restarted agent begins its pass anew, and `TimeLeft` divides the whole move's time by that progress. The last guess, which bounds the next, went with the old agent.

**Fix.** The last guess is kept in the ledger, so it bounds the next agent's too. Going by the new agent's own pace would only have made the jump smaller.

**Test.** `test_the_time_left_does_not_jump_after_a_restart`.
