# Restarting the source's agent loses a VM whose source VMM has died

**Fixed.** Cost: one small process for each outgoing migration, and one more copy of the VM's state in the blackout. A source's ledger file is 64 MiB longer, all of it a hole but for that state. The ledger's version stays.

Found by the audit. The destination then waited for ever for memory that nobody had.

**Cause.** The memory's last descriptors were the agent's, and so was the state.

**Fix.** The agent writes the state behind the ledger, and gives the memory and the ledger to a keeper, `pf-keeper`, as the migration begins. That is early enough for a VMM that dies while no agent runs.
Once both have gone, the keeper brings them to the next agent, as a session that has exited, and goes on offering them until the ledger names another keeper or is spent.
It holds the VMM's presence, so `abandon`, a fleet's reboot and the shutdown script all see that the host is not empty. `KillMode=process` spares it.

**What is left.** Killing the VMM, the agent and the keeper is the loss of the host. A VMM that dies before it has [saved its state](saved-state-that-no-agent-read.md) has taken that with it.
A migration that an older agent began has a keeper after the upgrade, and [a file of its own for the state](older-ledger-has-no-room-for-the-state.md).

**Tests.** `test_restarting_the_source_agent_is_safe_after_its_vmm_has_died`, [test_keeper.py](../../../tests/handover/test_keeper.py), `test_a_restarted_source_has_the_state_that_the_last_agent_kept`,
the simulator's family `orphans` with the planted `kept_state_is_forgotten`, and the model's `BUG_ALL_GOES_WITH_THE_AGENT`.

**Not chosen.** Putting SIGTERM off does nothing against SIGKILL. systemd's store of descriptors needs systemd, and holds no presence.
The first plan started the keeper when the VMM went, which misses a VMM that dies while its agent is down.
