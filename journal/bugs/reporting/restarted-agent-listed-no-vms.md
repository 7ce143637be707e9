# A restarted agent listed no VM while one ran

**Fixed.** Cost: in an agent's first second, `list --vms` may wait.

Found by an independent tester of the operator's commands. `list --vms` said that no VMM was attached, on which the runbook boots a lost VM afresh.

**Cause.** The answer did not wait for VMMs to attach.

**Fix.** It waits for up to a second, until the kernel says that all have. For a VMM that is stalled for longer, the runbook now says how to find it.

**Test.** `test_a_restarted_agent_gives_its_vmms_a_second_before_it_lists_them`.
