# Restarting the source's agent loses a VM whose source VMM has died

**Open.** No cure has been tried yet.

Found by the audit. The destination then waits for ever for memory that nobody has.

**Cause.** The memory's last descriptors are the agent's.

**A cure to try.** When the VMM goes, start a small keeper with the regions, the ledger and the state; the unit's `KillMode=process` spares it. Once its agent has gone, it attaches to the next as a VMM that is `gone` with an open ledger, answers Pause with the state, and counts as exited for every step that would keep the VM. Putting SIGTERM off is no cure, since systemd kills the agent after 10 s.

**Test.** `test_restarting_the_source_agent_is_safe_after_its_vmm_has_died`, an expected failure.
