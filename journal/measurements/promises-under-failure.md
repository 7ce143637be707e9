# The promises under failure, since b1b81e6d

**Question.** Do the brief's and the manual's promises hold while agents, VMMs, libvirtds and planners are killed, stopped, cut off and restarted under load, with all that is new since the last release?

**Method.** Someone who wrote none of the product listed the promises, and gave [the recorded histories](../../lab/histories/README.md) a variant for each new feature. Every node is a process of its own, on one machine.
Clients record what they send and get back, and a judge reads only that record. `./dev histories` repeats all of it, and `./dev histories --self-test` shows that the judges can fail.
[Separate machines](power-cuts-on-separate-machines.md) have a page of their own.

**Result.** No guest read a wrong byte, no confirmed write was lost, no fenced VM ran twice, no VM was lost beyond what the promises allow, and no memory crossed the link in the clear.
One figure was wrong, and [is mended](../bugs/reporting/second-attempt-began-below-the-first.md). Two moves failed needlessly, and their VMs stayed. The first check **did not pass** as it stood: [each alarm](#every-alarm) is below.

[The later checks](promises-checked.md#where-it-stands) are of fa98b1fa and 235a3d5d.

## The repeat on 15ebe16d
All 21 runs were played once more, on fresh seeds: the agents' and chaos's for about 100 s each on 22 cores of their own, and the others for 3 to 4 minutes at a load of 70 to 240.

| runs | moves | faults | checked | alarms |
| --- | --- | --- | --- | --- |
| agents, ten | 803, of which 165 between releases, with 65 rollbacks and 56 upgrades in mid-move | 1,509. 43 barrages met a peak, and 44 faults the zeroing | 49 million reads, 169 second boots, and 121 moves that awaited a turn | One, false |
| libvirt, seven | 128, of which QEMU's own migration began 19 | 214 | 56,511 confirmed writes, and 128 whole captures | None |
| qemu | 21 | | 4,362 synced writes, and all memory of 15 moves | None |
| fleet | 57 | 18 | 19 reboots, and 6 VMs lost on purpose | None |
| chaos `--peaks`, `--fast` | 36 | | | None |

**The false alarm.** A guest ran at its destination, made 86 writes, and powered off before its slowed `resume` callback had returned. Both hosts rightly said `completed`, but the judge took that return for the guest's start.
It now also takes the VMM's word that a running guest has powered off. The hosts' reason, "before all of its memory had arrived", was inexact there: all of it had.

## Each promise
The numbers are those of [the frozen list](promises-checked.md#the-list), and P93 to P95 are new. The counts are of the first check, on 4c18672f and 06f8414d.

| promise | made in | faults | how often it was put to the test | result |
| --- | --- | --- | --- | --- |
| Memory is identical after a move (P1) | brief; promises 1 | All of [the agents'](../../lab/histories/agents/draws.py) | 712 moves, each compared block by block. 16 more byte for byte between two QEMUs | held |
| No read is torn, zeroed or stale (P2), and no page is placed twice (P3) | brief; promises 2 | The same | 90 million checked reads, 446,000 of them of missing pages; 1,065 moves | held |
| A cut loses no request, and the move completes (P8, P53) | brief; promises 4 | Cuts, resets, loss and damage, of one channel or both | 1,608 waits and endings | held, but was late [on a starved machine](#every-alarm) |
| A cancel leaves the VM unchanged, and its answer is true (P9, P38) | brief; promises 5 | Cancels at either host, racing the handover | 116; 51 | held |
| A VM never runs twice (P11, P69, P74) | promises 6 | Kills and stops of everything, second boots, monitors that meddle | 1,246 checks, with 91 second boots refused; 206 moves under libvirt | held |
| A failure costs only time (P12 to P19, P48) | promises 6 | Agents come back with an old, empty, damaged or full disk. VMMs die in the pause | 1,101 moves with 1,806 faults | held, but for two needless failures |
| Answers, endings and figures are true (P40 to P44) | cli.md; agent.proto | The same | 52,000 answers | **progress fell once** |
| No confirmed write is lost, and connections last (P67, P74) | README; qemu.md | The same, and libvirtds | 72,000 writes under libvirt, and 4,665 that were synced to a disk | held |
| No memory travels in the clear (P79) | promises 7; libvirt.md | Agents and their ports fail as a move begins | 177 whole captures of the link. QEMU's own migration began 26 of those moves | held |
| Reboots, drains and rollouts (P82 to P90) | fleet.md | Planners, etcd, agents, their disks and the network | 64 moves, 20 reboots, 21 faults, and 6 VMs lost on purpose | held |
| **Storms** keep all of the above | brief | Three to seven faults within 12 ms of each other | 44 barrages began while the kernel showed 100 or more vCPUs waiting | held |
| So do **100 Gbit**, and **zeroing** beside the first pass | CHANGELOG | Kills, cuts, cancels and orders of postcopy | 44 came while the destination had only some of its pages | held |
| A move that awaits its **turn** sends nothing, and then ends (P94) | cli.md | All, with seven VMs on two hosts | 68 moves waited | held |
| The **audit** finds nothing where the log is sound (P93) | cli.md | All | 420 clean audits. It did report a planted log that hides writes | held |
| **Many vCPUs** are saved and loaded at once, and all run on | qemu.md | libvirt's | 20 moves of 64 vCPUs on KVM. After each, every vCPU woke by its APIC and checked its memory | held |
| The fence on **RBD** refuses a boot beside a running guest, or in a move's pause (P95) | fence.md | libvirt's, and a stalled OSD | 21 moves and 12 boots on a third host. Four got in once the move had ended, beside a guest that an order had left paused, and the old copy never ran again | held |
| **Private memory** moves on pageferry | compatibility.md | libvirt's | 30 moves, none by QEMU's own migration | held |
| **b1b81e6d** works as a peer, and as a rollback | CHANGELOG; promises | All | 313 moves between releases, 121 rollbacks and 118 upgrades in mid-move. 33 moves under libvirt | held |

## Every alarm
Others kept the machine at a load of 100 to 500 for most of the first check, and often left it ten cores. The counts leave out the rigs' first trials, and four episodes that were cut short. The alarms leave out none.

| alarm | cause |
| --- | --- |
| Four episodes: an agent exited with 2, again and again, and its host did not answer | The cores in its `threads.cpus` had been taken from the lab's cpuset. All 278 exits logged that |
| Three episodes of the shape `far`: five moves had not ended 75 s after the last fault, and vCPUs waited for up to 168 s | In two episodes an agent's thread waited up to 4.6 and 7.7 s for a core. Those three moves completed later, with the right memory. In the third both agents were b1b81e6d's, and two moves were still copying when it ended. The same seeds raised no alarm in 34 moves on quiet cores, though a seed does not fix the timing |
| In those episodes, agents did not answer | The rig had stopped them, to take their stacks with gdb (inferred from the times) |
| Under QEMU, a move failed since QEMU took over 5 s to pause | **Not traced.** The load was over 300, the agents had their default timeout, and the VM stayed. That seed later made 23 moves without it |
| A move failed with "no VMM waits", after its destination was upgraded | The VMM attached 2.4 s after the new agent listened, and the source had called meanwhile. The manual allows that of a stalled VMM. The first attempt then held that VMM until its timeout |
| A move failed with "no VMM is waiting" | A starved agent of b1b81e6d read the first frame of an earlier move 0.9 s after its source had given that up, and gave it the next move's VMM. One try to stage that on today's agent failed. **Not mended** |
| A scrape was refused | The rig's own: it scraped during the episode's last restart. It no longer does |
| A move that awaited its turn had sent memory | The new rule's own. `awaits_turn` is also set while a move stands still for another's postcopy, as the manual says |
| A boot on RBD got in | The new rule's own. The manual admits one beside a guest that somebody has paused, and the fence then refused the old copy |

## The 20 wrong answers with mixed releases
An earlier tester's judge had counted 20 in 265 moves between 17adea34 and b1b81e6d, and their records are gone. That rig is not in this repository. It was run again between b1b81e6d and 06f8414d,
for 620 moves, 506 faults and 10,017 commands, and raised nine alarms.

| alarms | cause |
| --- | --- |
| 1: progress fell | [A bug of today's](../bugs/reporting/second-attempt-began-below-the-first.md), which needs no older release |
| 1: the time left rose by 2.53 s in 2.24 s | On b1b81e6d. The earlier answer had been shown unchanged for at least 0.14 s, so the rise is inferred to be within the clock's |
| 1: a stale copy ran | The VM had no fence, was booted on a third host, and the rig then swore `retry --not-started-elsewhere`. That is [a limit](../../docs/limits.md#without-a-fence) |
| 3: a boot was refused | Once the host that the unfenced VM had gone to was cut off. Twice the agent was down, and its old disk showed a move as open |
| 3: a move failed without a fault | In one episode, lanes heard nothing through the link's emulator for its timeout of 2 s. Starvation is inferred, as in the next section |

## The four failures of `chaos --peaks`
[Four of 79 episodes](../decisions/the-destination-in-a-storm.md#chaos-at-the-peak) had failed at loads over 100. Two moves failed in precopy before any fault. Two were not over after 60 s, and chaos compares memory only once a move has ended, so theirs was not compared.

To find the cause, one kind of process at a time shared a core with a busy loop, at a lower priority. The wait was raised to 240 s for this trial only. The machine's own load was 90 to 370.

| starved | seeds | moves | lanes that fell silent, by episode | failed before any fault | longest time from the last fault until memory was compared | memory identical |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 1 to 6 | 12 | 0 to 12 | 0 | 6 s | 12 |
| The guests, at nice 15 | 1 to 4 | 8 | 0 to 9 | 0 | 29 s | 8 |
| The link's emulator, at nice 15 | 1 to 4 | 8 | 20 to 153 | 0 | 22 s | 8 |
| The link's emulator, at nice 19 | 1 to 6 | 12 | 36 to 137 | **3** | **104 s**, and 91 s | 12 |

So a starved emulator alone gives both symptoms: the link then really is silent. The late moves completed with the right memory. The first four episodes cannot be compared any more.
`agents --shape peak` has the kernel for its link, and had neither symptom at the same loads, with timeouts of 15 s or more.

`chaos --fast --seed 101`, which [had failed likewise](../bugs/transfer/two-cores-on-a-crowded-machine.md), kept every promise three times on otherwise idle cores, in 11 or 12 s.

## The judges can fail
| judge | real harm that it caught | doctored records that it caught |
| --- | --- | --- |
| agents | A flipped bit, a log that hides writes (twice: by the guest and by the audit), a second runner, and a hung agent | 77 |
| libvirt | A fallback in the clear, a write that was undone, and a second runner | 14, one for each rule |
| qemu | A flipped bit, and a changed setting | 2 |
| fleet | None | 19, one for each check |

The agents' judge compared progress only within one attempt, which is why another rig found that bug. It now does so across them.
Two gaps were found in the libvirt history, and closed. A capture that had missed packets passed for a clean one. And its planted second runner no longer started, since the boot guard refused it.

## Not checked
- **Latency** (the brief's third promise). No history judges a time, and this machine was too busy for that.
- **A true 100 Gbit.** The agents were told of it, and the link was not shaped below it, but they had too few cores to fill it. No VM had more than 2.2 GiB.
- Disks that libvirt copies, vhost-user, libvirt 11, Nova, and QEMU's own migration while a libvirtd fails.
- More than 64 vCPUs under QEMU, and their MSRs. A Linux guest on KVM.
- That at most two VMs copy at once. Too many exceptions depend on what only the agent sees.
- Planners of the last release, shortages, hostile peers and VMMs, and a real loss of power.
