# A hostile host can put off another's reboot

**Open.** No cure was found that cannot reboot a host under a real VM.

Suspected by the audit, by reading.

**How it shows.** A host reports a move to another, and never sends anything. The other gets no turn and no reboot for as long. `pageferry hosts` names the sender. Revoke its certificate, and `uncordon --dead` it.

**Cause.** Until a move has reached its destination, only its source knows of it, and the planner believes it.

**What was tried.** A draft of the planner stopped waiting for a move that had not reached its destination within a minute, and closed that host's door, which stops an agent's move safely.
In a cell on virtual time, the host was then granted its reboot. But once the liar's report called the VM a domain, it was still refused after five minutes, as it has to be: a closed door does not stop QEMU's own migration.
The draft was dropped. A liar defeats it with one flag, and it would turn away honest moves that are slow to start.

**What was only weighed.** To stop waiting for a domain too needs something else to keep it out.
The hook does once the grant is posted, but the planner cannot know that a host has it, or that no domain has just got past it.
And no such cure would keep a liar from holding a rollout up, since [one report of a loss has to pause it](../../../docs/threat-model.md).

**Why no planner can cure it.** The hostile host need not lie. While the other is in service, it can send it a real VM without precopy, and then hold that VM's memory back.
Both hosts' reports are then those of an honest postcopy on a slow or cut link, whose destination must not be rebooted. Whatever a planner does about false reports, only an operator can tell these two apart.

**Test.** `test_a_host_cannot_put_off_anothers_reboot_by_a_move_that_never_comes` is expected to fail. Its control calls the sender dead.
