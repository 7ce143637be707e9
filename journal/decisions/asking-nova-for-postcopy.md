# Asking Nova for postcopy

**Problem.** Only Nova may order an instance's postcopy: one that it did not know of once ended with the VM running twice. Its own timer orders it in mid-pass, or by default never.
So something of ours has to call Nova's force-complete when precopy has done what it can, and only the source's agent knows when that is.

**Choice.** The agent's `libvirt.postcopy_command` asks a planner over HTTPS, with the host's certificate. The planner looks the migration up, checks that it leaves that host, and forces it.
No compute host holds anything of OpenStack's, and one that is broken into can only hurry its own moves.

| who holds what | result, on OpenStack Zed |
| --- | --- |
| Each host, Nova's own service account | Not built. It needs no setting up, but may do everything |
| Each host, a plain role with a policy for the two calls | Not built. Nova filters instances by the caller's project unless that is an administrator, before it looks at the policy |
| Each host, the role `admin` with access rules | Worked, and was our first choice. But **Keystone listed its users and role assignments**: it does not apply access rules to itself |
| Each host, a role in Nova's `context_is_admin`, with access rules | Worked, and was our second. It is still a secret on 8,000 hosts that can force or pause any move of the region, and needs a unit of root's to hide it from the agent |
| The active planner acts on the hosts' reports | Not built. The agent would need a new way to hear of a refusal, and a failover or a lost etcd would hold postcopy up |
| **Any planner, on the host's request** | Chosen. It needs no office and no etcd, and the agent's retries and status are those of any command |

The price is that a guest which outruns the link stays in precopy while all of a cell's planners are down. It is not slowed, and its status says why.
In the demo, a guest of 256 MiB had 3 passes in 4.1 s, and then 0.5 s of postcopy.

## Instances in `ERROR`: Neutron's race
One move in 45 of an operator's trial left a running instance in `ERROR`, and none of 36 by QEMU did. We suspected our short switchover.

Nova activates the destination's port binding from two threads: on libvirt's event of the pause or of postcopy, and after the move. It expects the later call to get 409.
Neutron 21.0.0 answers 500 if the two overlap (`UnmappedInstanceError` in `_commit_port_binding`). The instance then runs at its destination, in `ERROR`.

`./dev chaos nova --slow-neutron` gives Neutron a tenth of its time, and moves three idle guests side by side, in precopy only. The machine was crowded, with a load of 70 to 160 on 32 cores.

| mover, on Debian 12 | moves | calls that got 409 | calls that got 500 | instances in `ERROR` |
| --- | --- | --- | --- | --- |
| QEMU's own | 45 | 9 | 5 | **3** |
| pageferry | 45 | 8 | 3 | **2** |

The two ran one after the other, on the same hosts. One more of QEMU's moves failed before it began, as its port could not be plugged.

**So it is not ours.** QEMU's own mover also met it with no slowing, in the second move of a demo. Debian 13's Neutron 26.0.3 has a check for a concurrent activation at that place, which gives the 409.
The demo and the chaos put a lock around that call of Debian 12's Neutron, to the same effect.

eb8c49b1 once held "completed" back from libvirt for ten seconds after a postcopy of Nova's had begun. It stays out: no time is long enough for every Neutron, and the race needs no postcopy.
