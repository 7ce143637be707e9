# Asking Nova for postcopy

**Not merged yet.** The command, its guide and a demo on a real Nova are written, but that demo has not passed from end to end.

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

The script is curl and jq, in three calls. It took 2 s on a machine with a load of over 100.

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
a quick one makes it likelier. **Nothing is done about it.** eb8c49b1 held "completed" back from libvirt for ten seconds after
a postcopy of Nova's had begun, and had one real move. It was left out: no time is long enough for every Neutron, each such move would hold
one of Nova's slots for that long, and without a Nova in the tests nothing could show that it helps.

## The runs so far
All were on a machine that other work kept busy, at idle priority, with guests of 256 MiB under TCG. Their times say nothing about speed.

| run | how it ended |
| --- | --- |
| 1 | No instance started: the container's libvirtd had come up before it was told to make no cgroups. Mended |
| 2 | The database came onto pageferry by one native move, and pageferry carried all three instances of the drain. The agent asked for postcopy after 6 passes of the one that outran the link. Then the race above |
| 3 | A shortcut that used the hosts again had cut the guests' network |
| 4 | "No valid host" for the first move. Adopting restarts libvirtd, and Nova had the host disabled for 14 s. The demo now waits |
| 5 | Spoilt by running the guide's commands by hand beside it. The chosen credential was then tried there: `pageferry postcopy` had Nova switch the database over, and it ended active at its destination |

No run has reached the checks of commits and connections, or compared the client's longest wait with QEMU's.

## The code
[asking-nova-for-postcopy.patch](asking-nova-for-postcopy.patch) has the commits, which `git am -3` applies to ccb35d5a. Delete it when they are merged.
