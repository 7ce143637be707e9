# A rollout and faults on a real OpenStack

Debian 12's OpenStack Zed and Ceph, libvirt 9.0 and QEMU 7.2, in [four containers](../../lab/nova/README.md), with guests of 256 MiB under TCG. The machine had a load of 100 to 450 on 32 cores, at times on only ten of them, so **the times here say little of speed**.
The first runs' packages were built from 4c18672f, with the planner and the script of 573d882d put in. So each tool ran with `--packages`.

## The rollout
`./dev demo nova` passed from start to end, with nobody touching it, in 13 minutes. The rollout took 3 of them: three hosts rebooted, and four moves, one for each instance.
No connection broke, all 8,183 commits were stored, no guest read a wrong byte, and the pair never shared a host.

| the client's longest gap, ms | QEMU's own, before adopting | QEMU's own, onto pageferry | pageferry, in the rollout |
| --- | --- | --- | --- |
| Redis, in a guest that outruns the link | 986 (678) | 659 (1,361) | 976 (435) |
| pgbench | 516 (383) | 476 (501) | 1,031 (605) |
| One of the pair, on an ordinary flavour | 310 (130) | 128 (487) | 1,059 (216) |
| The other | 483 (88) | 222 (314) | 538 (556) |

In brackets is an earlier run, whose steps were taken one by one. The rollout's moves ran two at a time and beside reboots, so we also moved single guests back and forth:

| ms | QEMU's own: the gap | its downtime | pageferry: the gap | its downtime |
| --- | --- | --- | --- | --- |
| Redis, outrunning the link | 1,017, 1,179, 1,397 | | 485, 688, 378, 633 | 87 to 117 |
| An idle guest, on ordinary pages | 212, 314, 173, 193 | 58 to 102 | 303, 445, 369, 326 | 101 to 128 |

**So the busy guest's gap is half of QEMU's, and the idle one's is about 140 ms longer.** Only some 20 ms of that is downtime. The rest was not traced.

Two hosts had their turn at once, each with one of the pair. Nova found no host for the second until the first host was back. The rollout waited, and counted no failure. That is where an operator's own mover had paused it.

**One guest hung after a move by QEMU's own mover,** of about 30, before any host was adopted: both vCPUs spun at one address with interrupts off. A missed write under TCG is our guess. That would fail the demo, which now says whose move it was.

## Moves under faults
`./dev chaos nova --clouds 3` made the 100 moves of seed 1 in 25 minutes, and passed. None ran twice or was lost, and all 304,428 acknowledged writes were stored. 85 moved and 15 stayed.

| Nova's record after the move | moves |
| --- | --- |
| Active where the instance ran | 89 |
| So, but the migration had failed under a killed nova-compute or a long cut. The guide's repair cleared what was left | 4 |
| Active at the source, though it had moved: the source's nova-compute was killed. The agent refused a hard reboot's second copy, and [the repair](../decisions/mending-novas-record.md) moved the record | 4 |
| In `ERROR` at the source, where it ran: that nova-compute was killed at the start. The repair made it active | 3 |

Two runs of the same seed before it were stopped for mistakes of the lab's:
- At move 2, it called a good evacuation failed. Nova clears the task before it sets the new host. The lab now waits for the migration's record.
- At move 29, it asked for a repair though a cut had kept Nova from choosing a destination, and the script rightly refused. The other 33 moves of that run passed.

Before the repair existed, runs of seeds 1 to 4 were stopped after 88 moves in all. One of those never began: a killed nova-compute had left a port binding at the destination, and Nova refused that host. The repair deletes such a binding.

## The wait for postcopy is libvirt's
Nova ordered postcopy 0.5 s after the agent had asked, at the median of 80 moves. **In six it took 24 to 83 s,** though Nova had accepted each force-complete. Precopy went on meanwhile.
We suspected our emulator of holding a monitor command up. But `virsh domjobinfo` answered in 62 ms during such a wait, and gdb showed nova-compute in `virNetClientSendWithReply`, behind the thread of `virDomainMigrateToURI3`.
In all six, the order came within 0.5 s of the resource tracker's next round, which calls libvirt on the same connection.

So we tried it with no move, and no package of ours. One thread waits in a long call: it resumes a domain whose QEMU is stopped by a signal. Another thread calls `numOfDomains` again and again.

| libvirt | the second thread's connection | result |
| --- | --- | --- |
| 9.0 | the same | Call 5, 2 and 8, on three hosts, **hung for the 40 s** until the long call ended |
| 9.0 | its own | 89,195 calls, the longest 0.01 s |
| 11.3 | the same | 212,762 calls, the longest 0.13 s |

The client of libvirt 9.0 thus loses the wake-up of the thread that owns the connection, and Debian 13's does not. We saw no such wait in about 30 moves by QEMU's own mover, which are too few to compare the rates.
A planner could wake the client by asking Nova for the instance's diagnostics. That was not built: the wait costs only time, on one old libvirt.

## Debian 13
Nova 31 and Neutron 26 run on Open vSwitch in user space, with libvirt 11.3 and QEMU 10. The newer client exits with 1 after reading commands from its input, and sends a fixed address under a wrong key, so the lab boots instances through the API.

The first demo there followed the guide, rebooted one host, and had pageferry complete four moves. Its rollout then paused, since [both of the pair had been sent to one host](../bugs/fleet/pair-moved-to-one-host-at-once.md).

With that cured, the demo passed from start to end in 13 minutes, at a load of 45 to 100: three hosts rebooted, five moves, none failed, and all 30,324 commits stored.
The packages were built from 09badaf0, with the planner of 2651f590 put in.

| the client's longest gap, ms | QEMU's own | pageferry |
| --- | --- | --- |
| Redis, in a guest that outruns the link | 1,091, 1,007 | 385 |
| pgbench | 357, 302 | 398 |
| One of the pair | 181, 179 | 216 |
| The other | 125, 89 | 276, 261 |

So here too, only the guest that outruns the link gains. The chaos made just three moves there, which killed the source's nova-compute at each moment. All passed, each with the guide's repair, and one of them had left the record at the source.

## On a new machine
A new Debian 12 machine ran the commands as `./dev`, which builds the packages and the roots. They had six to twelve cores (26 for the last 44 moves of `--clouds 3`), at a load of 40 to 270.

| commit | command | result |
| --- | --- | --- |
| fa98b1fa | `./dev demo nova` | **Passed** in 29 minutes: 12 for the packages, 5 for the root and OpenStack, 4 for the rollout. Five moves, and 6,246 commits stored |
| a1ed7711, with the check of Placement of 235a3d5d and the cache of b8f40cb9 | `./dev chaos nova` | The first 55 moves passed, in 28 minutes. It was then stopped to free its cores |
| 235a3d5d | `./dev chaos nova --clouds 3` | **Failed** in one move of 100, for [a port that Nova had bound back](../bugs/fleet/port-rebound-after-the-repair.md). Of the others, 83 moved and 16 stayed, and 12 needed the repair. None ran twice, was lost or read a wrong byte |
| 235a3d5d | `./dev demo nova --debian trixie` | **Failed** at its last check: the guest that should outrun the link moved without postcopy |

In the last, the rollout had ended by itself, with three hosts rebooted and five moves, and the checks of hosts, connections and commits had passed.
The agent asked for postcopy after 4.5 s, and libvirt showed the guest paused 0.3 s later, before Nova had answered the planner. We take it that the guest, short of cores, briefly wrote little enough for precopy to end.

To test that, both demos ran once more on the same programs (df18e050), with all 32 cores and little other load. **Both passed:** Debian 12's with five moves and 21,537 commits, and Debian 13's with four and 33,055. That fits starvation, and does not prove it. Chaos was not repeated.

It failed so once more under load, on Debian 12, and neither failure's figures were kept. There is a second way to it. The link needed only 0.5 s for that guest's 64 MiB, and sends during the pause. In a passing run the pause took about 0.15 s and postcopy 0.4 s. So after a pause of over half a second, which a starved QEMU may well need, an ordered postcopy has nothing left to do. Both ways are right behaviour of the product.
The guest now rewrites 128 MiB, which gave 1.0 s of postcopy, and the failure prints the move's figures. The demo passed before and after that change, on six shared cores at a load of 60 to 190 on 32. So did `./dev demo libvirt` and the 100 moves of `./dev chaos libvirt`, before it. We did not make it fail again, so which way it took is not known.

The first demo's longest gaps, in ms, for QEMU's two moves and then pageferry's: Redis 1,134, 1,549 and 880; pgbench 471, 888 and 1,229; the pair 206 to 290, and 681 to 747.

## Following the guide by hand
A model that had read the lab's scripts, but none of the programs, typed the guides' commands on Debian 13's Nova with four running instances, from certificates to a patched cell. It left out the sysctl for huge pages, and gave the agents the lab's settings for a shared kernel.
Unlike in the demo, the rollout made each instance's first move, and the reboot agent ran its own `apt-get`, against a folder with one newer package. All three hosts were upgraded and rebooted, no connection broke, and all 11,096 commits were stored.

| it stumbled on | what changed |
| --- | --- |
| Nova answered 500 after step 1, until networks were listed. Only the lab had that step | The guide has it |
| The first move of the busy guest made 122 passes, while the drain showed "waiting" and "about 4 s" | The status says "Nova is moving", and the guide how to force-complete it. **A first rollout thus needs watching** |
| A host whose patch had failed showed only "rebooting" | The guide names the log |
| The rollout counted 7 moves for 6 | [Cured](../bugs/fleet/one-ending-ends-two-moves-of-nova.md) |
| A plain QEMU that is still arriving at a draining host is listed as "stays: Nova has no such instance on this host" | Nothing. That ends with its move |

## What the lab met in OpenStack
| symptom | cause |
| --- | --- |
| "No valid host" for one of a pair, up to two minutes after the other has moved | The scheduler's list of each host's instances is stale until its next sync. The lab turns `track_instance_changes` off |
| "No valid host" for all, just after `pageferry adopt` | A nova-compute that starts enables its service some seconds before it takes `COMPUTE_STATUS_DISABLED` off in Placement. The lab waits for both |
| Every call about an instance gets 500 after Neutron's restart | Neutron 21 and 26 fail to list ports if that is their first query. The guide lists networks first |
| An instance has no network under Open vSwitch | Its tap was down. Our guess is that Open vSwitch, which rewrites a new tap's flags, undid libvirt's change. The lab sets such a tap up again |
| A moved instance is in `ERROR` | [Neutron's race](../decisions/asking-nova-for-postcopy.md#instances-in-error-neutrons-race) |
| No port can be plugged: "Read-only file system" | Given a namespace by path, systemd-nspawn mounts the machine's own /sys, and leaves /proc/sys/net read-only. It is now started inside that namespace |

## Grafana
We found no package of it in Debian or conda-forge, so nobody has seen the dashboard in a browser.
