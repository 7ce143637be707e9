# An agent that was short of processes did not stop on SIGTERM

**Fixed.** Cost: if it is stopped in such a shortage, the memory that it was to free stays until that VMM exits or next moves.

Found by an independent tester, in [an earlier cure](agent-cannot-be-killed.md). After a cancel with no process to spare, either agent was still there 15 s after SIGTERM.

**Cause.** It waited for a process to free a discarded VM or a ledger's fingerprints with, and never looked at whether it was to stop. Nor did a call that waited for a thread.

**Fix.** The first wait ends when the agent stops. A call that cannot fail, and has waited for a second, ends a stopping agent at once.

**Tests.** `test_an_agent_that_lacks_a_process_to_free_memory_with_still_stops` and `test_an_agent_that_waits_for_a_thread_still_stops`.
