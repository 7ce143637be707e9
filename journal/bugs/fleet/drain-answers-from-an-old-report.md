# `drain` exited with 0 on a report that was older than the command

**Fixed.** Cost: each `drain` waits for a report, or for up to 3 s if the agent hangs.

Found by an independent tester of the operator's side.

**How it showed.** A VM was booted on a drained host. `drain` was repeated at once, and said that the host was drained.

**Cause.** It described the last report, which could be 3 s old.

**Fix.** The planner asks the host for a report first.

**Tests.** `test_a_drain_succeeds_only_on_a_host_that_is_known_to_be_empty`.
