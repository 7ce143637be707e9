# Judging moves under real libvirtds

**Problem.** libvirt has its own ideas of what to kill and what to resume when a daemon dies. A test has to tell what pageferry
did wrong from what libvirt does to any migration.

**Options.** The judge can believe libvirt's events, or ask QEMU. It can demand a tidy ending from each move, or do what an operator would
and count that.

**Choice.** Where the vCPUs ran comes from QEMU's own trace, which goes on while libvirtd is dead. The judge does a few listed
things that libvirt leaves to an operator, and prints each. The same troubles run on QEMU's own migration, as a control.
[The lab's page](../../lab/libvirt/README.md) has the checks.

## 100 moves
One run each, with different seeds, on a machine with a load of 60 to 240 on 32 cores. A guest of 256 MiB on huge pages, over 1 Gbit.

| | tries | ran twice | lost | never settled | needed an operator |
| --- | --- | --- | --- | --- | --- |
| pageferry, seed 3 | 162 | 0 | 0 | 0 | 2 |
| QEMU's own, seed 1 | 162 | 0 | 2 | 6 | 1 |

All eight of QEMU's were with `--postcopy`, at or just after the handover. Those that never settled got `--postcopy-resume` or `virsh resume` for 40 s.
Where the destination's libvirtd died at that moment, its successor ended the destination's QEMU, for both movers. pageferry's source had not
given the VM up yet, and ran on. libvirt does not expect that, and keeps its job even over a restart. Nothing that we can say on the monitor
ends the job without ending the domain, so the guide had the operator delete it, [until that was mended](../bugs/reporting/postcopy-told-too-early.md).

## What it found
| in | what | now |
| --- | --- | --- |
| the proxy | A move that failed in "pre-switchover" resumed the VM at once, and a slow libvirtd waited for ever for it to stop | [It stays stopped](../decisions/libvirt-handover.md#wrong-guesses) |
| the adapter | After a native migration had failed, the next move failed in the destination's load. QEMU 7.2 then puts a ping in its stream, and the destination wrote the answer into the memfd that it was reading | The memfd is sealed |
| the agent | It waited for ever for a QEMU that libvirt had ended while it was down | [It shows the move as ended](../decisions/libvirt-drains.md#what-the-chaos-added) |
| libvirt | A source that lost its peer in postcopy lists the domain as shut off, and will not take it back. It did so in 4 of 4 native moves too | The judge restarts that libvirtd |
| libvirt | Killed between its fork and the emulator's start, it lists a domain that is "starting up" for good. It did so in 4 of 4 native tries too. That ended two of our runs, after 72 and 84 moves | The judge deletes its status file. Those runs have not been repeated |

Two things were seen and not explained. Before patches learnt to find shifted slices, one guest could no longer be moved: the destination reset each lane
at some point of every precopy. It has not come back. And one move with `--auto-converge` had not ended after 40 s, where three others like it took 9 s, and QEMU's own 21 and 24 s.

The judge was wrong too. It took the trace's thread ids for QEMUs, and so saw every VM run twice. It gave `migrate-postcopy` up when a fault hit
virsh, and then waited for a move that could not converge. And libvirt took the disk away from a running source, since it cannot tell
that a local folder is shared.

## Changing everything
**Problem.** An independent audit of 5427586 reproduced six defects that this chaos had missed. It killed and cut things, but changed no input
of a move, never paused or rebooted a domain, and had no adversary.

**Options.** More kinds of trouble, one to a move, would have changed what each seed draws. They would also never meet the defects that take two or three things
at once. So changes have dice of their own, and up to four go with each trouble.

**Choice.** The latter. To see whether it finds what it was built for, it ran on 5427586. The figures are the try in which a run first failed by that defect.

| defect | all changes: seeds 1 to 4, with 29, 27, 53 and 46 tries | narrowed |
| --- | --- | --- |
| A reset of the agents' port, or a dead agent, sends memory in the clear | 5, 3, 2, 16 | |
| Another VMM gets the domain | 20, none, none, 4 | |
| A paused domain is lost | none | 2 by `abandon`, and 10 by the death of a libvirtd, with `--seed 6 --only '^plain.*libvirtd in (handover\|resumed)' --changes 'paused\|suspend\|peer stopped\|stall'` |
| A guest that is reset in precopy never moves | none | 7 and 3, with seeds 5 and 6 and `--only '^plain' --changes 'allow\|reset by.*(precopy\|pass)\|reboot'` |

So the last two are rare in a plain run: each takes three things at the right moments. The last was not found at all until a change could be timed by the second pass, in which the log comes on.

Our log's taking marks from QEMU's own live migration cannot be reached here, since libvirt runs one job at a time. `./dev chaos qemu` found it in the
sixth overlap of seed 1 and the third of seed 3, with 162 and 288 wrong reads in QEMU's copy, and not in nine of seed 2. Both had QEMU's migration first. In the other order, all 10 copies were right.

With the cures, seeds 1 to 8 made 439 tries and 293 moves, and none failed. Seed 8 had 4 KiB pages. The guest rebooted in 76, was paused in 73,
and went back to a copy in 69. Six needed an operator for libvirt's sake. In `./dev chaos qemu`, seeds 1 and 3 had 21 overlaps: QEMU refused 14, and the other copies were right.

| in | what it found | now |
| --- | --- | --- |
| the proxy | `system_reset` by `qemu-monitor-command`, between the save and the handover, waited for the handover. That blocked libvirt's monitor, so libvirt never decided, and the domain stood still | The proxy refuses it, and all of the human monitor, from the pause on |
| the adapter | `savevm` by the same way succeeded in the first pass, before our log blocks it. With libvirt's `postcopy-ram` set, it could not be loaded | QEMU's blocker is raised for the whole move. QEMU refuses during its own migration too |
| QEMU 7.2 | Under TCG, a live snapshot with 1 ms allowed makes many short passes, and its copy is wrong. Without pageferry, both that ended were wrong, and all 230 at the default were right | The chaos allows a minute for its live snapshots |
| the guest | `reboot -f` shuts the disk down first, and so crashed the load, also without a move | It reboots by SysRq |

A later audit found that the referee excused too much:

| it would have missed | now |
| --- | --- |
| A silent crash, in a try whose reset was refused | Only an order that was obeyed, or whose libvirtd went away before it answered, excuses a reboot or a pause |
| Wrong reads before a reboot, which erases their count | The guest reports the first on its console. Asking for the count before each reboot would have delayed that past its phase, and a paused guest does not answer |
| A running domain that needs `take-over` | It orders that only for a domain that arrives paused |
| [A move that is undone after virsh has succeeded](../decisions/libvirt-handover.md#a-domain-that-arrives-paused), since it kept the source of two paused copies | It keeps the destination then, and the source must not have run |

## Without postcopy, against QEMU's precopy
`./dev bench libvirt --memory 4GiB --vcpus 4`: SQLite on KVM, flat out, over 25 Gbit without TLS, with 300 ms allowed. Both runs of each are given.
**The machine was busy,** with a load of 60 to 190, and normal throughput ranged from 230,000 to 700,000 transactions a second. It has not been run at 12 GiB or on quiet cores.

| | vCPUs stopped, ms | under a tenth of normal, s | work lost, s | total, s | GB sent |
| --- | --- | --- | --- | --- | --- |
| pageferry | 41, 72 | 0.07, 0.15 | 0.9, 2.6 | 6.3, 5.4 | 3.2, 3.2 |
| QEMU | 291, 190 | 0.30, 0.19 | 1.8, 2.1 | 6.5, 9.7 | 4.3, 6.5 |
| pageferry, `--auto-converge` | 35, 24 | 0.06, 0.12 | 0.3, 0.8 | 3.3, 3.3 | 3.2, 3.2 |
| QEMU, `--auto-converge` | 298, 252 | 0.30, 0.27 | 1.8, 1.4 | 3.6, 7.0 | 4.5, 7.3 |

pageferry's stop is shorter, and it sends less. The work lost is within this noise. The last two rows were taken while the machine was less busy, so do not compare them with the first two.
