# A VMM that holds its file's lock keeps the agent from being replaced

**Open.** Cost: none, since only the documents have changed.

Found by the audit. A hostile VMM writes to its memory's file from a page that it traps itself, and so sleeps with the inode's lock while its VM moves. If the agent is then killed, it does not go, and no other can start. Guests in postcopy wait until that VMM lets go or is killed.

**Cause.** `fallocate` and `lseek` on that file sleep uninterruptibly, and one such thread keeps all of the process's descriptors open.

**No fix was tried.** Those calls would have to be made by a process for each VM. [The runbook](../docs/runbook.md#an-agent-that-will-not-die) says what to do.

**Test.** `test_a_vmm_that_holds_its_files_lock_cannot_keep_the_agent_from_restarting` in [test_hostile_tenant.py](../tests/test_hostile_tenant.py), which is expected to fail.
