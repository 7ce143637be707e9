# Draining through Nova

**Problem.** `pageferry drain` chose a destination and ran `virsh migrate`. Under OpenStack that leaves Nova's record on the old host,
where a hard reboot starts a second copy. Our placer also knows nothing of NUMA, pinning or aggregates, and should not learn.
What Nova lacks is the other half: proof that a host is empty, and turns to reboot.

**Choice.** The planner calls Nova's API itself. It disables each host that is cordoned or out, asks for live migrations with no
destination, and grants a reboot as before, once Nova has also finished.

| option | why not. Only the chosen one was built |
| --- | --- |
| A `libvirt.migrate_command` that asks Nova, on each host | The least code, since the agent already follows such a command. But a live migration is `POST /servers/*/action`, like a rebuild or a console, and an access rule cannot tell them apart. Thousands of hosts would hold a key to every instance |
| The same, but naming our placer's destination | Nova checks it against its filters, and we would find out by failing, host after host |
| The operator's command calls Nova | A rollout lasts a day, and outlives that command |
| A shell script that the planner runs | It would need five verbs and a format for its answers. The hosts' force-complete was such a script, of curl and jq, and now shares the planner's client |

## The credential: a wrong guess
We first gave the planner the hosts' role, with access rules for its four calls. The mock was content. The real Nova was not:

| access rules | result |
| --- | --- |
| Nova's four | 400 for the list of instances. Nova asks Neutron for their security groups, with the caller's token |
| And Neutron's list of ports | The list came, and the host was disabled. **The move that we asked for then left its instance in `ERROR`**, still running at the source: Nova had called Neutron again in our name |

Nova passes that token on at every step, so one rule too few may strike after the handover. The planner therefore has what an operator has,
an administrator's credential, and asks for no move if Keystone says that it has access rules. That is one more reason to keep it off the hosts.

## Nothing new is stored
Nova keeps both facts that a new planner needs. A service that we disabled has our `disabled_reason`, so one that an operator
disabled is never enabled. One that Nova disabled by itself (`AUTO: `) is taken over, or Nova would enable it when libvirtd is back.
An instance in `MIGRATING` is followed, whoever asked. So the intent's format is unchanged, and the last release's agents will do.

Nova cannot refuse a deposed planner's late call, as agents do. A late move is still Nova's own. A late change of a service is put right
within a minute, and the host's door and the hook keep instances off a host with a grant meanwhile.

## Why the reboot waits for Nova too
Our proof says that no VM is there. But the *source's* nova-compute moves the record, some seconds after the domain has gone, and
cleans up after the instance has lost its task. A reboot in between leaves the record behind. So the planner waits until the
instance has no open migration from that host. The price is that no host reboots while Nova is down.

## The placer still counts room
The first idea was to leave Nova's instances out of placement. But a rollout gives a turn to any host whose VMs all fit, so it would have
disabled ten hosts at once, or all of a small cell. The plans are therefore made and hold room, but are never ordered. A drain asks Nova
even where our count finds no room, since Nova may overcommit or have hosts outside the cell.

Nova is not told which hosts are patched. Its default weigher prefers the emptiest host, which is one that has just rebooted. How many
instances move twice was not measured.
