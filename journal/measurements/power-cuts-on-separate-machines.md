# Power cuts on separate machines

## The question
**Do moves and a rollout keep their promises when hosts lose power, with unsynced disks, across separate kernels and clocks?**

One machine cannot answer it.

| on one machine | so it cannot show |
| --- | --- |
| A killed agent leaves its writes in the page cache, and an "old disk" is a copy that the test has made | Whether each `fsync` is where it has to be: for endings, grants, witnesses' copies and etcd |
| A killed process closes its connections | A peer that goes without a word, and comes back with none of its sockets |
| All hosts have one wall clock, which no test may set | Whether a clock that is stepped in a move or a rollout changes an answer |
| All hosts have one kernel, with one table of locks and one /proc | Whether the fence on RBD and `virsh migrate` hold with nothing shared but the network |

The [last runs on several machines](fleet-evidence.md#on-separate-machines) are over a thousand commits old. They had
no QEMU, libvirt, fence or stepped clock, and [two power cuts](audit.md#between-separate-machines), made by hand.

**Why the runs were repeated on the last programs.** Runs 4 and 5 were of 2651f590, and the way that bulk is spread over lanes had changed since, which matters most on a link with loss and delay.
Neither was clean evidence, either: run 4 passed only at its second judgement, and run 5 emptied most disks without a log. The question was the same, and so were the smallest runs.

## The smallest runs that answer it
1. **A rollout, on twelve machines.** Eight are hosts, since a cell has five witnesses and must be able to replace some. Three have etcd and the planners. One has the operator and the records, and never fails.
2. **`virsh migrate` of PostgreSQL on RBD, on four.** Three are hosts. One has Ceph, the client, the operator and the records.

Both draw power cuts, partitions in one direction and in both, delay, loss, stepped clocks and emptied disks. Neither gives a figure of speed.

## The answer
**Yes, but for one wrong answer, which is mended:** [a rollout passed over a VM that was lost in the handover](../bugs/fleet/lost-in-the-handover-with-an-empty-disk.md).
No VM ran twice, read a wrong byte, or was lost without a power cut that it could not have outlived. No confirmed write and no ending was lost.

**The repeat on 235a3d5d, runs 6 and 7, found no fault of pageferry's.** Run 7 passed. Run 6 [failed one promise](#rollouts) by a mistake of the judge's, and its record passes the mended judge. Each ran once.

Runs 1 to 5 took 23 core-hours, and the repeat 12.

## Method
[The stations](../../lab/stations/README.md) were written for this, by someone who wrote none of pageferry. The machines were VMs of one or two cores on Linux 7.3, joined by tunnels. Two hosts of run 6 had Linux 6.18.
Agents and planners had their default settings, but for the link's rate and its cap. A power cut killed every program without closing its connections, and dropped what had not been synced. A clock was stepped to 20 s, 5 min or 1 h ahead or behind.

**What these cuts do not show.** The kernel lived on, so a station fakes the rest of a boot. Any `fsync` on that disk also saves all earlier renames, so a missing `fsync` of a folder can hide. No block was half written.
The machines had KVM only by PVM, as ours has, so the tests of the pause were not run there, and the Linux guest ran under TCG.

## Rollouts
Eight hosts in four racks, with about 16 stand-in VMs of 24 and 48 MiB that each wrote 2,000 pages a second. The operator ran one rollout after another, and cordoned, drained and paused. Hosts also moved VMs by hand, in run 1 from its tenth minute.

| | run 1 | run 2 | control | run 4, after the fix | run 6, the repeat |
| --- | --- | --- | --- | --- | --- |
| Commit | 5e911ab7 | 90aed17b | 90aed17b | 2651f590 | 235a3d5d |
| Each host's link, Gbit | 0.1 | 0.5 | 0.5 | 0.5 | 0.5 |
| Power cuts of hosts, and of the control plane | 53, 12 | 19, 3 | 10, 0 | 24, 4 | 30, 6 |
| Moves that they hit in the handover, and in postcopy | 2, 15 | 3, 4 | | 4, 11 | 7, 10 |
| Emptied disks | 6 | 3 | | 7 | 7 |
| Clocks stepped under running programs | 16 | 3 | | 11 | 11 |
| Other faults | The whole cell cut at once, 9 partitions of which 8 one way, 15 to 60 ms of delay, 2% loss | 10 ms of delay | | 2 one-way partitions, 10 to 60 ms of delay, 2% loss | The whole cell cut at once, 6 partitions of which 5 one way, round trips of 10 to 60 ms, 1 to 2% loss |
| Moves, and those completed | 319, 188 | 357, 276 | 109, 73 | 477, 348 | 900, 694 |
| Rollouts done, and reboots granted | 6, 48 | 4, 32 | | 7, 55 | 13, 101 |
| VMs lost with their host, in the handover, and in postcopy | 89, 2, 12 | 35, 3, 4 | | 34, 3, 11 | 52, 6, 5 |
| Comparisons of all of a VM's memory, none wrong | 4,469 | 2,163 | | 1,247 | 5,050 |
| Endings that a cut took from a sound disk | 0 | 0 | **51** | 0 | 0 |
| Promises held, of 17 | 17 | **16** | | 17 | **16**, and 17 by the mended judge |

**Run 4 was judged twice.** 30 s after the operator's end, before that had exited, the judge called five VMs gone. They were running, as their agents' lists showed, but had not been compared since the end: see [the guest's clock](#what-we-got-wrong).
47 s later the same run's record had a right comparison of each, and the same judge passed it.

**Run 6 failed `only_a_power_cut_loses_a_vm`, and the judge was wrong.** The judge ran by itself when the operator had exited, and found one VM gone without a cause. This is that VM's trace:

| seconds | host | |
| --- | --- | --- |
| 0 | source | A move is ordered by hand. It makes no pass of precopy |
| 0.15 | source | The VM is paused and saved. `freeze` stops the host there, and the power is cut about a second later |
| 0.17 | destination | The state is loaded, without the memory. The VM never runs here |
| 32 | source | It has booted, and shows the move as `unknown` |
| 52 | destination | The move is abandoned |

So the cut took the only copy of the VM's memory, and the rollout did pause and name the VM. But a station looks at its agent every 0.2 s, and the source's had not yet seen the move. The judge looked for a cut only among the boots that had recorded the move.
It now also accepts a cut of the boot in which the source had paused the VM for that move (b8a4b52c). A test shows four neighbouring cases that still fail, and someone else has read the change. The run was not made again.

**The control shows that the cuts bite.** With `fsync` taken out of the hosts' programs by `LD_PRELOAD`, 10 cuts took 51 endings and one whole `state_dir`. It lasted 140 s and was not run to its end.
A host may forget an ending by the promises, so the judge counts that and does not fail for it.

## `virsh migrate` on RBD
PostgreSQL with 200,000 rows in a domain of 256 MiB on 2 MiB pages, with its disk on one Ceph OSD. Four clients outside added to rows, a few of which got most writes, and checked each value that came back.
The domain moved without a break among three hosts, with and without `--postcopy` and `--p2p`. When it was nowhere, the operator booted it again at once. That took up to 23 s, which we put down to waiting for Ceph to drop the dead QEMU's watch, and never needed a mark to be removed.

| | run 3 | run 5 | run 7, the repeat |
| --- | --- | --- | --- |
| Commit | 90aed17b | 2651f590 | 235a3d5d |
| Power cuts, and those in the handover and in postcopy | 15, 4, 0 | 11, 3, 3 | 14, 4, 3 |
| Emptied disks, and clocks stepped under running programs | 2, 8 | 7, 3 | 3, 7 |
| Other faults | 3 partitions of which 2 one way, 5 to 50 ms of delay, 1% loss | 8 ms of delay, for half of it | 3 partitions of which 2 one way, round trips of 5 to 40 ms, 1% loss. Before four cuts, up to 35 s in which `freeze` could stop the host |
| `virsh migrate` that succeeded, and that failed | 42, 7 | 18, 6 | 77, 7 |
| Boots after a cut | 10 | 4 | 7 |
| Blind orders of `take-back` or `take-over`: obeyed, and refused | 0, 2 | 1, 4 | 2, 6 |
| Confirmed writes, none lost | 31,631 | 17,778 | 41,098 |
| Promises held, of 13 | 13 | 13 | 13 |

Each of run 7's two `take-back`s saved a domain whose destination had lost power in the handover. Once its operator also tried `virsh resume` on a source that had handed over, and was refused.
Run 5's `take-back` saved a domain whose destination had lost power as it was taking the disks. The agents themselves refused the other orders, so no run had the fence refuse one.
Before run 7, libvirtd was restarted once, as [the guide](../../docs/libvirt.md) says for a domain that stays listed as shut off.

**Not explained:** run 5 was to empty one disk in six at random, and 7 of 11 hosts came back with an empty one. The draws were not logged. One more cut of all three hosts, with no such draw, left every `state_dir` there.
So that run says little about what a disk keeps. Since then `wipe` records each emptied disk. In runs 6 and 7 the 10 hosts and members of etcd that came back with an empty disk were the 10 that had been wiped.

## What else was seen
- **A reason contradicted itself:** `out of reach for 15.0 s (nothing heard for 50.0 ms)`. The second time is a lane's limit on silence, and not the outage's length. It now reads `(one connection timed out, with nothing heard for 50.0 ms)`.
- **`out of reach` is also said of an agent that answers and refuses.** In 20 failed moves of run 6 the refusal followed in brackets, such as `that host has yet to hear from its planner`. That wording is the core's, and is unchanged.
- **Refused moves by hand pause a rollout.** Three that a drained host turns away count as three failures. That is as documented, and was the commonest reason for a pause here.
- **A source that loses power in precopy pauses a rollout** with `may have lost the VM`. In every such case the VM had indeed gone with its host. No status of runs 1, 2, 4 and 6 said that of a VM that lived.

## What we got wrong
- **Cuts at random times seldom hit a handover:** none of the first 14 did. So `freeze` stops a host at a chosen event, and the cut follows. Even then half missed in run 1, where moves queued on a slow link.
- **The stand-in guest uses wall clocks** to carry its pace from host to host. After a step of an hour it catches up, and then took up to 17 s over a report, with its lock held. So 4 moves of run 1 and 29 of run 4 failed, since their VMM did not pause within 5 s. The guest now counts at most 10 s. In run 6 no move failed for that, and the slowest comparison took 2.1 s.
- **The judge passed more, the later it was run,** since any comparison after the operator's end showed a VM alive. The operator now closes the run, and each VM must have been compared before that. In run 6 all had been within 5 s of the end.
- **The judge took for granted that a source records each of its moves.** Run 6 showed that a cut can come first.
- **Faults outlasted the operator in run 1,** since each wait for a moment put off the later ones. Its last rollout ended among them all the same. Runs 6 and 7 left time for those waits, and their faults ended first.
