# The time left jumps after a restart of the agent

**Open.** No cure was tried yet.

Found by an independent tester: it went from 4 s to 79 s, though it is promised never to rise faster than the clock.

**Cause.** A restarted agent begins its pass anew, and `TimeLeft` divides the whole move's time by that progress. The last guess, which bounds the next, went with the old agent.

**What is left to try.** Going by this agent's own pace would take most of the jump away. Only a last guess that outlasts the agent keeps the promise.

**Test.** `test_the_time_left_does_not_jump_after_a_restart` is expected to fail.
