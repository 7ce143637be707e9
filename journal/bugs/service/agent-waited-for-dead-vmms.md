# A restarted agent waited for dead VMMs, and would not stop

**Fixed.** Cost: none.

Found by an independent tester of the core. With a long `local.reattach_time`, `list` got no answer and SIGTERM had no effect.

**Cause.** Answers waited for every VMM that the disk named.

**Fix.** After the first second they wait only for those that the kernel says may live, and not once the agent is to stop.

**Test.** `test_an_agent_that_may_wait_long_for_vmms_still_stops`.
