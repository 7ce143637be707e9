# Each VM's verdict comes from its QEMU

**Problem.** An operator could not tell before a drain how a VM would move. In a trial, a domain with an `igb` card was listed like any other and failed, `not attached` meant either "falls back" or "fails", and the dry run refused every domain.

| who judges | for | against |
| --- | --- | --- |
| The agent, from the domain's XML or command line | Works for any emulator | A second list of devices, which drifts from the one that a move goes by. It misses what is plugged in later, and a running VM keeps the adapter of an older release |
| **The adapter, by the function that a move calls** | One place | A QEMU of an older release says nothing, so its verdict is `unknown` |

Only the second was built. `Machine::judge()` gives a `Verdict`, `Departure` acts on it, and the agent gets it [with the other facts](facts-from-qemu.md).
The agent adds only what it can see as well as QEMU: whether the file that permits clear text exists. So the verdict follows that file at once.

**When it is judged.** A timer was the first idea. But `query-named-block-nodes` touches every image while QEMU holds its big lock, so a hung NFS server would stall idle VMs.
A thread now sleeps until a device comes or goes, a job takes a step, the VM is attached, or a move ends. QEMU has no event for a device that comes, so the adapter listens for that inside QEMU.
Under `pageferry run`, a memory backend or a block node that is added without a device goes unnoticed until the next such change. The move still refuses it.

**`cannot move` does not stop an order,** unless QEMU itself refuses. The host's `migrate_command` may pass `--tls`, which nothing here can see. A dry run then errs towards leaving the VM behind.

**The dry run of a domain.** The destination used to answer that no VMM waits. It now says that one would be started, but only to an agent of protocol 9: one of 8 asks the same question to agree on a real move, and would begin.

**Not done.** The forecast lacks the manager's own steps and the copying of disks. For QEMU's own migration it is only one pass at the link's rate.
