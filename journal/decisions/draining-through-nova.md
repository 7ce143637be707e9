# Draining through Nova

**Problem.** `pageferry drain` chose a destination and ran `virsh migrate`. Under OpenStack that leaves Nova's record on the old host, where a hard reboot starts a second copy, so the packaged mover refused.
An operator who wrote a mover of ten lines could not leave a rollout over three hosts alone:

| what happened | why |
| --- | --- |
| It paused itself twice | Our placer knows no server groups, and kept naming hosts that Nova's filter refused |
| Nova sent a move to the drained host, and booted an instance there | It did not know of the cordon |
| With the planner stopped for 5 s, Nova's own move failed | A host that hears no planner for 3 s took no VM |
| Every host had an administrator's password | The mover ran there |

**Choice.** The planner calls Nova's API itself. It disables each host that is cordoned or out, asks for live migrations with no destination, and grants a reboot as before, once Nova has also finished.
[novas-api.md](novas-api.md) lists what that assumes, and [asking-nova-for-postcopy.md](asking-nova-for-postcopy.md) has the postcopy.

| option | why not. Only the chosen one was built |
| --- | --- |
| A `libvirt.migrate_command` that asks Nova, on each host | The least code. But a live migration is `POST /servers/*/action`, like a rebuild or a console, and an access rule cannot tell them apart. Thousands of hosts would hold a key to every instance |
| The same, but naming our placer's destination | That is the trial above |
| Teaching the placer server groups | It would still not know NUMA, pinning, aggregates or a site's own filters |
| The operator's command calls Nova | A rollout lasts a day, and outlives that command |

## The credential
| credential | result, on OpenStack Zed |
| --- | --- |
| Access rules for the planner's calls. Our first guess, with which the mock was content | 400 for the list of instances: Nova asks Neutron for their security groups, with the caller's token |
| And a rule for that call | The host was disabled. **The move then left its instance in `ERROR`**, still running at the source: Nova had called Neutron again in our name |
| The role `admin` | Works, and may also make users and grant roles. Access rules would not stop that, since Keystone ignores them |
| A role of its own, named in `context_is_admin` of Nova, Neutron and Glance | **Chosen.** The demo's rollout moves another project's instances under it. Cinder was not tried |

Nova passes that token on at every step, so one rule too few may strike after the handover. A planner therefore asks for no move if Keystone says that its token has access rules.
For the same reason it gets a new token before a move: one that is cached until its 401 would be seconds from its end for some.

## Nothing new is stored
Nova keeps both facts that a new planner needs. A service that we disabled has our `disabled_reason`, so one that an operator disabled is never enabled.
One that Nova disabled by itself (`AUTO: `) is taken over, or Nova would enable it when libvirtd is back. An instance in `MIGRATING` is followed, whoever asked.
So b1b81e6d's intent opens unchanged, and its agents can be drained through Nova. The price: an `ERROR` that comes about between two planners does not pause a rollout. It holds up the host that has that instance.

Nova cannot refuse a deposed planner's late call, as agents do. A late move is still Nova's own. A late change of a service is put right within a minute, and the hook keeps instances off a host with a grant meanwhile.

## Nova's word only counts moves
A first version made up an agent's ending for each move that only Nova told of, and gave it to the judge. Since then the judge has learnt to settle claims by endings, so Nova's "completed" could have hidden a loss.
Now it only adds to a rollout's counts, and only if no agent has told of that move.

If Nova calls a move failed and the domain is on another host, the record has stayed behind, and a rollout pauses. The chaos found that case: the agents call such a move completed. [A script mends it](mending-novas-record.md).

## Why the reboot waits for Nova too
Our proof says that no VM is there. But the *source's* nova-compute moves the record, some seconds after the domain has gone, and cleans up after the instance has lost its task. A reboot in between leaves the record behind.
So the planner waits until that migration is closed, or for two minutes after the record has moved. It also waits for a move that Nova aimed at the host before it was disabled. No host reboots while Nova is down.

After the reboot, Nova calls a service `up` for a minute after its last heartbeat, which a quick reboot fits into. So the host stays out until we have seen its time of heartbeat change [twice](../bugs/fleet/version-write-passed-for-a-heartbeat.md), which costs 20 to 30 s a host.
Otherwise Nova would send moves to a nova-compute that has yet to start, and a patch that breaks it would go on through the cell.

## "No valid host" is no failure
The placer still counts room, or a rollout would disable all of a small cell at once. Its plans are made and never ordered. But two hosts can both have room on a third, and hold a pair that must stay apart.

| rule for an instance that Nova cannot place | result |
| --- | --- |
| Count it as a failed move | The rollout pauses after three tries, though no guest was touched. That was the trial's pause |
| Wait, and try again when a host comes back | Enough for one pair. With two groups, each of two hosts can need the other, for ever |
| And if all hosts with a turn are stuck so, one gives its turn back | **Chosen.** It does so once in a rollout, so two that can never be emptied do not send the other VMs to and fro |

Nova is not told which hosts are patched. Its default weigher prefers the emptiest host, which is one that has just rebooted.

## Without a planner
The 3 s of leave to stay open make a cordon hold for a host that is cut off. Under Nova the cordon is the disabled service, which Nova knows without us. Only the grant has to hold on the host.
That is on its disk, and posted in /run, where libvirt's hook reads it with the agent down. So with `libvirt.manager = "nova"` a domain is turned away only for a grant or a shutdown, as QEMU's own migration always was.
To lose a grant, both the disk and /run have to be wiped without a reboot, and Nova has to enable the host too.

| how a host knows | why not |
| --- | --- |
| It treats every domain so | b1b81e6d promises that a cordon holds for libvirt's moves too |
| It asks libvirtd for the domain's metadata | The thread that answers a hello must not wait, and an answer that is late would fail the move |
| The planner tells it | An agent that restarts while the planner is down would not know |
