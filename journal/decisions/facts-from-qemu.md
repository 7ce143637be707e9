# How an agent learns what only QEMU knows

**Problem.** Four wrong answers had one shape: the agent guessed at something that QEMU knew. Whether [the guest runs](../bugs/libvirt/paused-domain-said-to-run-on.md), whether [it can be migrated at all](../bugs/libvirt/dry-run-promised-a-blocked-domain.md), whether [libvirt has tried to move it](../bugs/libvirt/attempts-left-no-record.md), and how that ended.

| option | for | against |
| --- | --- | --- |
| Ask libvirtd | Needs nothing in QEMU | It was the first fix. It is silent while libvirtd is down, does not say which move paused a domain, and has no event for a move that failed |
| New messages on the VMM's socket | One channel, already authenticated | The domains that fall back are the ones that never attach: private memory cannot be described in an `Attach` |
| Files that QEMU leaves in a shared folder | Outlasts a QEMU that exits while the agent is down | All domains run as one user, so any could write another's record |
| **A socket of its own** | Works unattached, and the kernel says who calls | One more thread in QEMU, and what is told to no agent before QEMU exits is lost |

Only the last was built.

**Choice.** Each packet has all the facts, so there is no order to keep, and nothing to replay after a restart. A QEMU that cannot send hangs up and calls again, so a stalled agent never goes by an old state. The agent reads its sockets before each answer, so `list --vms` is right as soon as `virsh suspend` has returned. An agent of the last release has no such socket, and a QEMU of that release never calls.

The facts are shown and counted. They decide nothing about who owns a VM, and a QEMU can speak only of its own. That a VM was shut down does decide an ending, so it [goes into the ledger](../bugs/reporting/power-off-in-precopy-was-called-lost.md) instead.

**To build on.** A verdict for each VM needs two more facts, both of which `ManagedVm` has: why the domain's definition rules pageferry out, and why its dirty log cannot be used. A field that is added is passed over by an older agent.
