# Asking Nova for postcopy

**Problem.** Only Nova may order an instance's postcopy: one that it did not know of once ended with the VM running twice.
Its own timer orders it in mid-pass, or by default never. So the agent has to call Nova's force-complete, and each of
thousands of compute hosts holds a credential for that.

**Choice.** An application credential with two access rules, for a role that only Nova takes for an administrator's.
A unit reads it as root, so the agent, which faces the network, can only name an instance.

| credential | result, on OpenStack Zed |
| --- | --- |
| Nova's own service account, from `nova.conf` | Not built. It needs no setting up, but may do everything |
| A plain role, with a policy for the two calls | Not built. Nova's source filters instances by the caller's project unless that is an administrator, before it looks at the policy |
| The role `admin`, with access rules | Works, and was our first choice. Nova's other calls, Neutron, Glance and Placement answered 401. But **Keystone listed its users and role assignments**: it does not apply access rules to itself |
| A role of its own in Nova's `context_is_admin`, with access rules | Chosen. It forced the postcopy of another project's instance. The same other calls got 401, and Keystone's two got 403 |

It makes three calls. As a script of curl and jq it took 2 s on a machine with a load of over 100. It now shares [the planner's client](draining-through-nova.md).

## A race that a short postcopy meets
In the first drain, the instance that needed postcopy ended in `ERROR`, though it ran at its destination and Nova's record said so.

| seconds | on the source's nova-compute |
| --- | --- |
| 56.9 | libvirt's event "postcopy started". One thread begins to activate the port's binding |
| 57.6 | The move has completed, after 220 ms of postcopy. Another thread finds the binding inactive, and activates it too |
| 59.7 | Neutron answers one call |
| 60.6 | It fails the other with 500, `UnmappedInstanceError`, where Nova is ready only for 409 |

Neutron was starved of CPU, and took seconds for a call. By Nova's source, a move without postcopy makes the same two calls,
whoever carries it, but we have not shown the error with QEMU's mover. A postcopy that lasts longer than Neutron's call would hide it, so
a quick one makes it likelier.

| cure | |
| --- | --- |
| Hold "completed" back at the source | By libvirt's protocol that does nothing: the source has heard it before the handover, and waits for the destination |
| Never tell the source's libvirt of postcopy | Nova would call once, but a long postcopy would run with its ports bound to the source |
| Wait until Neutron has answered | A host cannot see that without a credential for every port |
| Hold it back at the destination, until 10 s after the handover | Chosen, and only for a domain whose SMBIOS names OpenStack. Ten is about three times the slow call above |

That narrows the race to a Neutron which takes over 10 s, and does not close it. The guest pays nothing. But libvirt's job stays open for those seconds,
so a libvirtd or a nova-compute that dies in them still meets a move under way. One real move has been made so: it had 586 ms of postcopy, and
ended active. That is one sample. The chaos has a fault that stalls Neutron, which has yet to be run with or without the cure.

## The runs so far
All were on a machine that other work kept busy, the first five at idle priority and the rest on four cores with up to 60% of steal, with guests of 256 MiB under TCG. Their times say nothing about speed.

| run | how it ended |
| --- | --- |
| 1 | No instance started: the container's libvirtd had come up before it was told to make no cgroups. Mended |
| 2 | The database came onto pageferry by one native move, and pageferry carried all three instances of the drain. The agent asked for postcopy after 6 passes of the one that outran the link. Then the race above |
| 3 | A shortcut that used the hosts again had cut the guests' network |
| 4 | "No valid host" for the first move. Adopting restarts libvirtd, and Nova had the host disabled for 14 s. The demo now waits |
| 5 | Spoilt by running the guide's commands by hand beside it. The chosen credential was then tried there: `pageferry postcopy` had Nova switch the database over, and it ended active at its destination |
| 6 | The first with `pageferry drain`. [The planner's credential](draining-through-nova.md#the-credential-a-wrong-guess) was too narrow |
| 7 | The planner had Nova disable the host and empty it in 2 minutes. pageferry carried all three, one by postcopy after 10 passes, and all ended active. The Redis client kept its connection and its writes. Then one guest counted 231,246 wrong reads: see below |
| 8 | Stopped before its drain, to free the machine |
| chaos | One move, which Nova's timeout aborted: the instance stayed, and passed its checks. Nova's log called that "End of file while reading data". The second never left precopy, since the trial's repacked packages lacked a library for `nova-force-complete`. Those of `./dev package` depend on it. Then it was stopped too |

Runs 6 to 8 and the chaos had new programs in older packages, and did not go through `./dev`.

**The wrong reads were the lab's.** The guest checks its whole disk, and Nova had grown that from 32 MiB to the flavour's 2 GiB, with zeros. A fresh instance said
"wrong data" before any move. With a flavour whose disk has no size, the chaos's guest passed. But that noise would have hidden a real wrong read, so run 7 proves nothing on this.

No run has reached the check of pgbench's commits or the reboot's grant, or compared the client's longest wait with QEMU's.
