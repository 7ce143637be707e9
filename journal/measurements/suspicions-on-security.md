# What became of the audit's suspicions on security, and of what is not defended

## Suspected by reading
| suspicion | what became of it |
| --- | --- |
| With strict overcommit, a shrunk file kills the agent | [Fixed](../bugs/service/strict-overcommit.md) |
| A user that cannot be looked up for a moment stops the agent for good | Fixed: the unit tries again after a bad configuration too |
| A VMM can fill `vm.max_map_count` | Fixed by the bounds on [a name](../bugs/security/one-vmm-attached-many-times.md) and on [a tenant's regions](../bugs/security/four-empty-vms-fill-a-host.md). It has no test of its own |
| Holes in a ledger hold up the lock that all leaving VMs share | True, and [fixed](../bugs/security/holes-in-a-ledger-delay-others.md) |
| A poisoned page kills the agent, in precopy or in postcopy | True, and [fixed](../bugs/transfer/a-poisoned-page-killed-every-agent.md) |
| A restarted source spins on a dead VMM | Fixed: `test_a_restarted_source_does_not_ask_a_dead_vmm_to_pause_for_ever` |
| A move that fails leaves a balloon's huge pages allocated at the source | True by reading, and left. No byte changes, and a pool that runs out only fails the move. To punch them again could destroy what the guest has written since. Not to fill them would take reading all of that VM through its file, and the kernel's write tracking needs them mapped. [vmm.md](../../docs/vmm.md) says so |

## Not defended
| limit | what became of it |
| --- | --- |
| A revoked host keeps its lanes | [Fixed](../bugs/security/revoked-in-precopy.md) while the VM can stay, and [by certificate](../bugs/security/revocation-goes-by-name.md). Later, cutting them would lose the VM |
| Any local user can take a VMM's locks | See [its page](../bugs/security/local-user-blocks-a-reboot.md) |
| Places for VMMs can be used up | Fixed for [one tenant](../bugs/security/four-empty-vms-fill-a-host.md), and for [callers who are refused](../bugs/security/refused-vmms-took-address-space.md) |
| A VMM holds the kernel's locks | [Fixed](../bugs/service/agent-cannot-be-killed.md) for its files. That on its address space is left |
| A source can fill the VMM that was launched for another | [Fixed](../bugs/security/another-host-could-fill-a-launched-vmm.md) |
| A source can have the launcher start any VM | Left. It would take orders that are signed by a planner or an operator. `migration.sources` says who may |
| Reverse DNS chooses the certificate | Left. It also takes the route and a hostile host of the CA, and an entry in `/etc/hosts` closes it without a new setting |
| Whoever reaches a waiting QEMU's port can fill it | Left, as without pageferry. To refuse that stream would fail the domains that need QEMU's own migration |
| A hostile host reads what it is sent, lies, attracts VMs or runs one twice | Inherent. A CA for each group of hosts narrows it |
| The planner's port takes TLS 1.2, and can be flooded, as the metrics port can | Left. Both ends have certificates, and floods delay rollouts and scrapes, but no guest |
| Memory in the clear by the operator's choice, sizes and times, VMMs of one user, names that mean two VMs, a broken agent, a log that misses writes, swap, stolen keys of the CA, a cut in postcopy | Inherent, or outside pageferry |

## Does a move that stands still say what it waits for?
One end always did, and [now both do](../bugs/reporting/one-end-did-not-say-what-it-waited-for.md).
