# The promises, and what each check of them found

**Problem.** Those who write the code are badly placed to say whether it keeps its promises, and a promise that is reworded later is easily kept.

**Method.** Someone who had written none of the code [listed the 92 promises](#the-list) of commit 95c73a8. Others, who wrote none of the cures, ran
[four recorded histories](../../lab/histories/README.md) on fresh seeds and held the records against that list. They cover 59 of those promises. The other 33 have only the project's own tests.

**Result.** No history's usual draws have shown a wrong byte, or a VM that ran twice. Aimed ones did, from 95c73a8 to 5289c84: random faults
seldom meet the worst bugs. So "held" says only that these runs showed no breach. [The known issues](../../docs/known-issues.md) are breaches too, whatever the tables say.

## Where it stands
Someone who wrote none of the product listed the promises again, and ran all 21 runs of `./dev histories --minutes 5` twice, on six cores of a busy machine.
[The checks between b1b81e6d and these](promises-under-failure.md) have a page of their own.

**No byte was wrong, no confirmed write was lost, no VM ran twice, none was lost beyond what the promises allow, and no memory crossed the link in the clear.**
The first run passed. The second, on the last programs, **did not pass**: three moves failed before their precopy, for reasons that the judge does not accept. Their VMs ran on at the source.

| | fa98b1fa | 235a3d5d |
| --- | --- | --- |
| Seeds | 852038557 | 1976083 for libvirt, fleet and qemu, and 450119124 for the rest |
| Runs at once | 3 | 9, and then 3 |
| Runs that passed | 21 | **18** |
| Agents: moves, faults, and millions of checked reads | 1,362; 2,311; 110 | 956; 1,678; 87 |
| Barrages at a storm's peak, faults in the zeroing, and moves that awaited a turn | 41; 42; 73 | 50; 25; 79 |
| Moves between releases, and rollbacks and upgrades in mid-move | 427; 156; 163 | 247; 106; 108 |
| Second boots refused, and clean audits | 268; 682 | 135; 467 |
| libvirt: moves, faults, and confirmed writes | 191; 336; 163,450 | 141; 234; 70,350 |
| Of those moves: begun by QEMU's own migration, on RBD, of 64 vCPUs, and beside b1b81e6d | 36; 4; 30; 30 | 22; 9; 19; 19 |
| Whole captures of the link | 191 | 141 |
| qemu: moves, those compared byte for byte, and synced writes | 26; 16; 6,392 | 8; 2; 2,734 |
| fleet: moves, faults, and reboots | 96; 26; 33 | 91; 27; 29 |
| chaos: moves of `--peaks`, and of `--fast` | 76; 78 | 76; 76 |
| Tests of the last release and of stored formats that passed | All 118 | The 34 of stored formats |

On adb9b7d1, RBD had 28 more moves with 17 boots on a third host, and no alarm. Three of those captures had missed packets. Each judge passed its self-test on fa98b1fa or adb9b7d1.
On 235a3d5d, `./dev soak` passed 23,980 fresh seeds of the simulator, of every family, and 16 runs of chaos. It played no chaos of QEMU, libvirt or the fleet.

### The three alarms
Each move's destination was an agent of b1b81e6d. The judge is unchanged, so all three can recur.

| episode | alarm | cause |
| --- | --- | --- |
| `--mixed`, 450129125, move 10 | P48: the destination was out of reach for the `peer_timeout` of 1 s | The link had 20 Mbit, and a queue of 0.84 s. The destination had been told of 1,000 Mbit, and was sending a paused VM the other way, so its answers waited in that queue. That is inferred: lanes of the other move also heard nothing for 800 ms. The judge counts no queue as an outage |
| `--mixed --shape turns`, 450136125, move 19 | P48 and P13: `--lend-pages` was refused | The destination was rolled back while its VMM waited. [The changelog](../../CHANGELOG.md) says that such a VMM cannot begin to lend, and the refusal says what to do. The judge lacks that case |
| `--mixed --shape supervised`, 450137128, move 9 | P48, as the first | The checker's own mistake: the simulator's soak ran on the same cores, and `nice` does not reach across sessions. The first lane took 0.64 s to come up, and a `list` took 2 s. The rig stood still for up to 1 s at a time, but for less than half of this timeout. Without the soak, one replay had no alarm in 33 moves, though a seed does not fix the timing |

Nine runs at once also starved the guest of `qemu`, which is why it made so few moves. No history judges a latency.

### What the records also showed
- **A refusal gives the wrong cause.** A paused domain on RBD was moved while its source's agent was stopped. libvirt ended the source's QEMU, and a third host then booted the domain, which the fence allows beside a paused guest.
  The arriving copy rightly never ran, and the domain's log said that it was stale. But `virsh resume` there said that "its source has not handed it over", and the move was still open after three minutes. The runbook has the operator end that QEMU. Seen twice, and not mended.
- **The fence on RBD admitted a boot only beside a guest that an order had paused.** All seven such records were read, since the judge asks the source's agent for the pause, and so cannot tell while that agent is stopped.
- **The moment `resumed` can come early,** as `claim` can. One agent was therefore killed as a move began. Its QEMU had not yet attached again, and the domain went by QEMU's own migration, encrypted.

### What is promised since b1b81e6d
[The frozen list](#the-list) still applies. These promises are newer, or have changed.

| promise | made in | a history | other checks |
| --- | --- | --- | --- |
| Every promise holds in a storm of faults | brief | `agents-peak`, `chaos-peaks`, but for latency | The scenarios time it |
| And at 100 Gbit, and while huge pages are zeroed | CHANGELOG | `agents-fast`, `chaos-fast`, which cannot fill that link | The simulator; test_zeroing.py |
| A move that awaits its turn sends nothing, and then ends (P94) | cli.md | `agents-turns` | test_turns.py |
| A host sends and receives at most two VMs at a time | cli.md | None | test_turns.py; unit tests |
| The audit reports a missed write, and nothing else (P93) | cli.md | All of the agents' | test_missed_writes.py |
| The shorter pause loses no vCPU's state | CHANGELOG | `libvirt-vcpus`, for 64 vCPUs and not their MSRs | test_qemu_vcpu_rounds.py |
| A VM on RBD has a fence (P95) | fence.md | `libvirt-rbd` | test_fence_on_rbd.py, which also has the blocklist |
| A fallback to QEMU's own migration is encrypted (P79) | promises 7 | `libvirt-fallback`, `libvirt-hindered` | test_libvirt_kinds.py |
| So are copied disks | CHANGELOG | None | test_libvirt_copied_disks.py |
| Private memory moves on pageferry | compatibility.md | `libvirt-shared` | test_libvirt_kinds.py |
| A disk on vhost-user survives a move | compatibility.md | None | test_libvirt_vhost_user.py |
| Each VM's verdict is true | compatibility.md | None | test_libvirt_kinds.py |
| b1b81e6d works as a peer and as a rollback | CHANGELOG | The five `agents-mixed`, and `libvirt-mixed`. None has its planner | test_release\*.py |
| What b1b81e6d and earlier releases stored still opens | promises | The mixed runs, for b1b81e6d's histories and ledgers | test_stored\*.py, on files of four releases |
| The reboot agent, "patched" only with a new kernel, and the pause for stalled guests | fleet.md | None | test_reboot_agent.py; unit tests |
| Nova's instances neither run twice nor are lost | openstack.md | None | `./dev chaos nova`, outside CI |

**Nothing checks** the fence on NFS or GFS2, a Linux guest on KVM, AppArmor in force, or a real link. No test has the fence on CephFS. No random faults meet copied disks or vhost-user.

**Stated more strongly than the evidence.**
- Promise 3's 5 ms, and its floor plus 5 ms, are missed by some scenarios that meet its conditions. That is a known issue, and the promise now points to it.
- Its wire time plus 5 ms for a page of 1 GiB is missed at 100 Gbit: [fast-1g](one-commits-figures.md) takes 112 ms, and the wire 86.
- Promise 6 said that a fence holds "whatever an operator says", and promise 7 named no limit. Both now link to the limits that limits.md and security.md already had.

### Changed fault tests
The same reader had written none of these.

| commit | change | verdict |
| --- | --- | --- |
| 09badaf0 | Nova's judge mends no record if Nova had chosen no destination, and mends one that is wrong after a completed move | **Looser.** In the first case it also skipped the check of Placement. 235a3d5d puts that back. The second case had failed the run, and now has to end right after the guide's repair, which the same commit extends |
| be36d443 | The histories' new variants | As strict for the older draws, though a seed now draws other episodes. **One new excuse was too wide:** on RBD, any boot that got in excused a lost domain. Since 8ec0c73a a QEMU must have been left. A capture that missed packets is counted, but fails no run |
| 1baf998a, b8db42a4 | The test of vhost-user | Stricter. Every earlier step and assertion is kept |
| 0e4b3fec | The judge for separate machines | Stricter: one more rule, and a later bound |
| b8a4b52c | That judge excuses a VM whose source lost power in the pause before its station had seen the move | A new excuse, and a narrow one. The same loss was already excused once the station had seen the move. Four doctored records still fail |
| 43c23fe2 | Without a shared truth, the stand-in guest makes up for at most 10 s | Every check is kept. The load is lighter only after a longer pause or a stepped clock |
| cff28b0f, f494b820, 46b37fca, d149b55c | Staging for Debian 13 | As strict |
| 4b79171a, d68bfd41 | A set-up waits only for its host, and Debian 13 may skip what needs QEMU 7.2 or libvirt 9 | The assertions are the same, and so are the skips on Debian 12 |
| 7ea08d11 | Two tests are expected to fail on Debian 13 | As strict on Debian 12. On 13 each may fail only at its known issue |

## The check on 39a1e39
On 39a1e39 all four ran for ten minutes and the aimed draws for seven, once each, on sixteen cores of a crowded machine.
In those runs no byte was wrong, no VM ran twice, and none was lost beyond what the promises allow. But the check **did not pass**: it met one known issue, and the judge raised two false alarms.

| seed | history | moves | breaches |
| --- | --- | --- | --- |
| 38449140 | fleet; libvirt; qemu | 175; 43; 78 | none |
| | agents | 757 | False alarms: P48 and P13 in one move, P40 in another |
| 487554831 | agents, `widows` | 456 | **P40** once |
| 268683667; 821361550 | agents, `unseen`; libvirt, `--aimed` | 239; 6 | none |
| 169601573; 127910688 | agents, the two episodes with breaches on 5450d96, once each | 48; 36 | none, but a seed does not fix the timing |

- **P40.** A destination showed `unknown` after an `abandon`, and a `retry` at the source then [completed the move there](../bugs/ownership/failed-and-then-completed.md).
- **The false P48 and P13.** A move failed at its deadline, as its cap demanded, and said so. Its source later restarted on an old disk, and the judge again took "this host's disk has missed the end" for the reason.
- **The false P40.** A managed move's destination lost its agent and its VMM together, and said `unknown`. The judge allows that only if all of the move's arriving VMMs have gone, and counted two that were started afterwards.

The judge is unchanged, so both can recur. It also still excuses any timeout of 3 s or less.

**Reading the last cures found a new bug,** and a test reproduced it on 39a1e39. [The VMM of an earlier attempt](../bugs/ownership/retry-joined-an-earlier-attempt.md) could still take a boot back, and a `retry` then **ran the stale copy**.
That takes a second empty disk before that VMM attaches, and one more restart of the agent after it. It was mended after this check, which was not repeated.

**Not drawn:** a whole reboot, a loss during a rollout, shortages, upgrades and hostile users. That the other known issues were not met does not clear them.

**Changed tests** from 4166966 to 39a1e39 were read by someone who wrote none of them, and are as strict. One now leaves a move only [the wait that it names](../bugs/tests/test-of-waits-caught-a-passing-answer.md), and the lab [reserves pages for a third copy](../bugs/tests/lab-lacked-pages-for-a-third-copy.md).
One new test that is expected to fail is not marked `strict`, and takes any error for the expected one.

## The check on 5450d96
On 5450d96, whose programs are those of 1345d45, all four ran for ten minutes and the aimed draws for seven, once each, sharing eight cores of a crowded machine.
No byte was wrong, no VM ran twice, and none was lost beyond what the promises allow. But the check **did not pass**: it met one known issue, and one new bug.

| seed | history | moves | breaches |
| --- | --- | --- | --- |
| 169601569 | fleet; libvirt; qemu | 188; 52; 47 | none |
| | agents | 736 | **P40** once |
| 127910685 | agents, `widows` | 483 | **P8** and **P48**, in one move |
| 659584401; 266633927 | agents, `unseen`; libvirt, `--aimed` | 208; 5 | none |

- **P40.** A VM arrived at the second attempt, and its VMM was later killed. That agent restarted on an old disk that had only the first, and [showed the move as waiting again](../bugs/ownership/unsaved-ending-opens-again.md).
- **P8 and P48.** A cut of 0.3 s in precopy failed a move whose `peer_timeout` was 1 s, and the VM stayed. Most likely a lane called during the cut, and waited a whole second for an answer.
  A cut of 0.4 s did the same in 6 of 6 trials, with one urgent lane or eight, and in none of 3 with a timeout of 2 s.

**The judge met that by accident,** and is unchanged. It excuses any timeout of 3 s or less, however short the fault, so earlier checks were blind to this bug.
Here the source later restarted on an old disk, and the judge took its "this host's disk has missed the end" for the move's reason.

**Not drawn:** a whole reboot, a loss during a rollout, shortages, upgrades and hostile users. That the other known issues were not met does not clear them.

## The check on 1345d45
All four ran for ten minutes and the aimed draws for seven, once each, sharing eight cores of a crowded machine. They showed **no breach**.

| seed | history | moves | breaches |
| --- | --- | --- | --- |
| 327776627 | agents; fleet; libvirt; qemu | 568; 178; 44; 64 | none |
| 719931294; 904594214 | agents, `widows`; `unseen` | 225; 106 | none |
| 525757928 | libvirt, `--aimed` | 10 | none |

That does not clear [the known issues](../../docs/known-issues.md). The two breaches of P40 in the check before are still open: 1345d45 mends neither, and these draws did not meet them.

**Not drawn:** a whole reboot, a loss during a rollout, shortages, upgrades and hostile users.

**Changed tests.** 1345d45 changes none, and adds one file. Its two cases that are expected to fail are not marked `strict`, so CI would not notice their cure.

## The check on 368e870
All four ran for ten minutes and the aimed draws for seven, sharing eight cores of a crowded machine. No byte was wrong, no VM ran twice, and none was lost beyond what the promises allow.
But the check **did not pass**: it met two known issues, and no other.

| seed | history | moves | breaches |
| --- | --- | --- | --- |
| 925705580 | fleet; libvirt; qemu | 172; 45; 39 | none |
| | agents | 449 | **P40** once |
| 881136286 | agents, `widows` | 203 | **P40** once |
| 571891842; 855688667 | agents, `unseen`; libvirt, `--aimed` | 101; 5 | none |

- A destination showed `unknown` after an `abandon`, and a `retry` at the source then [completed the move there](../bugs/ownership/failed-and-then-completed.md).
- A VM arrived at the third attempt, and its VMM was later killed. That agent restarted on an old disk that had only the second attempt, and [showed the move as waiting again](../bugs/ownership/unsaved-ending-opens-again.md).

**Not drawn:** a whole reboot, a loss during a rollout, shortages, upgrades and hostile users. That the other known issues were not met does not clear them.

**Changed tests** from 0ca811a to 368e870 were read by someone who wrote none of them, and are as strict. Two that were expected to fail now have to pass, in more cases, and what is left of the unsaved ending has two new ones.
One boots a smaller domain of the same UUID, to spare huge pages, and asserts the same. Four new tests that are expected to fail are not marked `strict`, so CI would not notice their cure. Three of them take any error for the expected one.

**[The new suppression](../bugs/tests/race-detector-blamed-grpcs-own-bytes.md)** of ThreadSanitizer's, judged by the same reader, is sound. A program with none of our code raises the same report.
Besides gRPC's own text, that function writes only the call's status and context, so it could hide a race of ours only on those. It runs on the caller's thread in a blocking call, and our one asynchronous client waits for its call's end before it frees them.

## The checks on ce7ef64 and 5638fe1
All four ran for ten minutes on ce7ef64 and again on 5638fe1, sharing four cores of a crowded machine. The check **did not pass**: the aimed draws had breaches, and so had the second run.

| code, seed | history | moves | breaches |
| --- | --- | --- | --- |
| f7ae12b, 260771831; 3552241500, three minutes | agents; fleet | 133; 42 | none |
| 5638fe1, 46798358 | fleet; libvirt; qemu | 164; 52; 60 | none |
| | agents | 256 | **P44** in one move, at both hosts |
| 7f018f2, 461796117 | agents, `unseen` | 243 | none |
| 5289c84, 514227446 | agents, `unseen` | 102 | P11 3 times, P38 4 times |
| 5289c84, 574564577; 3874400 | agents, `widows`; libvirt, `--aimed` | 141; 7 | A wait that did not end; none |
| ce7ef64, 88177597 | agents; fleet; libvirt; qemu | 310; 176; 47; 52 | none |
| ce7ef64, 568960491 | agents, `widows` | 206 | P44 twice, **P40** once |
| ce7ef64, 840496448 | agents, `unseen` | 116 | P11 6 times, P38 twice, P14 once |
| ce7ef64, 399623114 | libvirt, `--aimed` | 5 | none |

- **P11.** A managed VM was booted at its source while that agent was down. The agent called it *another* domain, and obeyed a false `retry --not-started-elsewhere`. 7f018f2 mends that.
- **P38.** Twice the API's `Cancel` succeeded and the VM moved, which 7f018f2 mends. Four times a cancel was refused since "the migration has already failed", and a `retry` then completed it. 1d3c4bc rewords that, and no history has run on it.
- **P40.** An `abandon` at the destination, and then a `retry`, [opened an ending again](../bugs/ownership/failed-and-then-completed.md).
- **P44.** Blackouts were too short: 7 ms of 2,521 with a stalled source and no debrief, 1,425 of 7,004 after an old disk, and 22 of 1,754 in `explain` after both agents had restarted.
- **P14, and the wait.** A `retry --to`, or a `take-back` and an `abandon`, were refused for many seconds with no fault, and the first VM was then given up. Most likely that was the rig's doing: episodes that ran side by side had
  the same paths, and so took each other's VMMs for unattached ones. Each now has its own. The earlier checks had that flaw too, which made their agents more wary than they would be alone.

On 7f018f2 libvirt's history made no move, since [its guest hung as it booted](../bugs/tests/lab-guest-hung-as-it-booted.md).

**The judge is stricter.** After a bad disk a host may say that it does not know an ending, but may not give another. Only a source's own lack of a record excuses a failure with no reason: 73d5382 had let a destination's pass too.
It accepts one new answer, that *this attempt* has failed. Someone else has read these changes. **Drawn from 5289c84 on:** the API's `Cancel`, and the loss of a host's note of what it has shown.
**Not drawn:** a whole reboot, a loss during a rollout, shortages, upgrades and hostile users.

**Changed tests** from 1d1df7c to b87ea8f were read by someone who wrote none of them, and are as strict. The three tests of libvirt's losses also pass as they were first written.
One now accepts a blackout that is called unknown, as P44 does. One expects a source's `failed` only once its libvirtd is back, which is the cost of 91ccef2.
One repeats a refused `retry`, as the refusal advises, in a step before the one that it tests.

## The checks on 1d1df7c and e46b0e3
All four ran for ten minutes on each. The check **did not pass**.

| code, seed | history | moves | breaches |
| --- | --- | --- | --- |
| e46b0e3, 35905816 | fleet; libvirt; qemu | 211; 49; 60 | none |
| | agents | 473 | **P44** 3 times, **P47** once |
| | agents, `widows` | 216 | **P44** once. One false alarm of P48 |
| | agents, `unseen` | 122 | **P11** 3 times, **P40** 4 times. One false alarm of P14 |
| | libvirt, `--aimed` | 2 | **Two domains lost,** both by known issues |
| b251676, 22338537 | qemu, on the seed whose disk had hung | 88 | none |
| b251676, 451776965 | agents, `widows` | 552 | P38 6 times, P44 5 times, P42 and P14 once |
| 1d1df7c, 634285864 | fleet; libvirt; qemu | 193; 65; 78 | none |
| | agents | 312 | P44 twice |
| 1d1df7c, 130499762 | agents, `unseen`; libvirt, `--aimed` | 104; 4 | The known double runs, with wrong reads, and P38; two domains lost |
| 2c7706b, 703315272 | libvirt, `--aimed`, [at its last command](../bugs/libvirt/libvirtd-dies-at-its-last-command.md) | 14 | Six domains lost |

On e46b0e3:
- **P11.** A managed VM was booted at its source while that agent was down. The agent saw it, but said that *another* domain had been started, and obeyed a false `retry --not-started-elsewhere`, so the old copy ran.
- **P40.** After an `abandon`, a source said `lost`. A `take-over` at the destination then changed that to `completed`.
- **P44 and P47.** After a restart of either agent, a `status` gave too short a blackout, such as 8 ms of 728, or 0 passes of 2.
- **The false alarms** are mended. The history's operator kept to a `retry --to` that was refused with other advice, and then gave the VM up, which also led to the P40s. And a source's `failed` became `unknown` on an old disk, which the judge took for a failure with no reason.

The P14 on b251676 was a destination's VMM that was killed 2 ms after it heard of the handover. It had probably noted its resume, which P12 allows, but the record cannot show that.

**The judge became stricter.** No `retry` excuses an accepted cancel, a host has one ending for all attempts of a move, and both hosts must know the count of passes.

## The check on 614ffcf
All four ran for ten minutes on 614ffcf, on two cores each of a crowded machine, with the fresh seed 22338537. No byte was wrong, no VM ran twice, and none was lost beyond what the promises allow.
But the check **did not pass**. Two changes to the programs came later: 4ea4b68, on which only libvirt's history ran, and 4f127e7, on which none did.

| code | history, seed | what it did | breaches |
| --- | --- | --- | --- |
| 614ffcf | agents | 310 moves, 420 faults | **P42** and **P47**, once each. One false alarm of P48 |
| 614ffcf | qemu | 62 moves on QEMU 10 | **P67:** the guest's disk hung in the last move, so the closing power cut was not tried |
| 614ffcf | libvirt | 63 moves, 99 faults, 55,026 confirmed writes | none |
| 614ffcf | fleet | 197 moves, 54 faults, 73 reboots, 6 VMs crashed | none |
| 4ea4b68 | libvirt, 781825636, five minutes | 30 moves, 30,224 confirmed writes | none |
| b9fd513 | agents, `widows`, 116190086 | 125 moves | **P40** twice, **P41** and **P44** once |
| a draft of 440410e | agents, `widows`, 88709027 | 300 moves | none |
| a1a6c6b | agents, `widows` 88709024 and mixed 718414291 | 325 moves | Only P44: [short blackouts](../bugs/reporting/blackout-after-a-retry.md), before their cure |

- **P67.** A move paused the VM, failed as it should, and resumed it at the source. From that pause on, a virtio-blk disk with an I/O thread and a packed ring stood still, and all clients timed out after 240 s.
  QEMU had completed eight requests that the guest never took, so an interrupt was lost. The same guest also hung after 207 bare pairs of `stop` and `cont`, with no move.
  That points to QEMU itself, but it was tried neither without our library nor on KVM.
- **P42.** A move failed at a progress of 0.30. Its source restarted on an old disk, and then called it failed at a progress of 0. The judge took that new reason for none, which is the false alarm.
- **P47.** The one pass that was asked for was made, and the destination showed it. That agent was restarted in postcopy, and said 0 for good. The source then lost its count to an old disk.
- **P40 and P41.** A managed move's destination lost power and said `unknown`. A `take-back` and a `retry` then [completed the move there](../bugs/ownership/failed-and-then-completed.md). That is a known issue, and still a breach.
- **P44.** A destination that was restarted twice explained 96 ms of a blackout of 3.6 s. It did say that parts were missing, and its `status` was right.

**Drawn now:** `retry --to`, by which over 60 VMs arrived. A host that was left must end the move, and never as completed or lost. Its blackout is only that of its own attempt, and is not judged.
**Not drawn:** the death of both QEMUs, another domain of the same name, a loss during a rollout, shortages, upgrades and hostile users.
**The judge was blind to two known issues.** It excused an accepted cancel that a `retry` overrode, and it compared a destination's endings only within one attempt. A search of the record of 614ffcf found neither.

**Changed tests** from 8ef37a1 to 4ea4b68 were read by someone who wrote none of them, and are as strict. Those that had expected a destination's `failed` or `cancelled` before the source's last word had asserted the bug.

## The check on 8ef37a1
All four ran for ten minutes on 8ef37a1, on two cores each, with the fresh seed 980908542. No byte was wrong and no VM ran twice. But the check **did not pass**.
The histories were then given more faults and rules, and aimed at the known bugs.

| code | history, seed | what it did | breaches |
| --- | --- | --- | --- |
| 8ef37a1 | agents | 283 moves, 443 faults | P40 twice: [failed, and then completed](../bugs/ownership/failed-and-then-completed.md). By the new rule, P44: [short blackouts](../bugs/reporting/blackout-after-a-retry.md), once with no `retry` |
| 8ef37a1 | fleet | 203 moves, 51 faults, 6 VMs crashed | none. The new rule's first draft had two false alarms, of moves that the drain still showed |
| 8ef37a1 | libvirt; qemu | 53 moves, 51,559 confirmed writes; 88 moves, 17,253 | none |
| 8ef37a1 | agents, `widows`, 559195519 | 250 moves | Those, with P41, and 11 [losses under a manager](../bugs/libvirt/managed-vm-gets-no-second-attempt.md) |
| 8ef37a1 | fleet, 3767264498 | 5 VMs crashed | P87 twice: [a fresh boot erased a loss](../bugs/fleet/later-boot-erases-a-loss.md), once though both hosts had rebooted |
| 8ef37a1 | libvirt, 559195519; 826014866 | 67 moves under the new faults; 4 with a `cont` by the monitor | none; P74 twice: [that `cont` lost the domain](../bugs/libvirt/cont-by-the-monitor-loses-a-paused-domain.md) |
| df20d9f | libvirt, 270656778; 826014866 | 56 moves; 11 with that `cont` | none |
| df20d9f | agents, `widows`, 270656778 | 253 moves, 56 second attempts | No loss. P40 20 times and P41 8, once as `unknown` and then completed. P44 in 102 answers, of which 7 or more had no `retry` |

**Drawn from then on.** Under libvirt and QEMU: agents with an empty disk or the default settings, and a QEMU that dies behind a stopped agent. Under libvirt: slow and size-limited paths, and that `cont`.
In the fleet: default settings, and drains that lose a VM. Among agents: a VMM that is stalled through a `retry`, and a cancel for a dead VMM.
**Not drawn then.** `retry --to`, the death of both QEMUs, a loss during a rollout, shortages, upgrades and hostile users. No run met [the late attempt's bug](../bugs/ownership/late-attempt-shows-an-earlier-phase.md), though a rule looks for it.

**Stricter.** A blackout is held against the VMMs' own clocks. A `retry` excuses an accepted cancel only if the source may have obeyed it, after its VMM had died and before that began a resume.
A take-back makes a loss a breach under a manager too. The witness leaves a gap above its memory, which lending wants, so no history lends to a VMM without one.

**Changed tests**, judged by someone who wrote none of them.
- The cap on postcopy in two tests of libvirt, and the changes to the planted delays, leave every assertion as it was.
- The plant `last_answer_is_dropped` had come to drop a late answer too. It is narrow again, and the same three seeds catch it.
- Without their suppressions, the tests of revoked issuers gave about 500 reports of ThreadSanitizer's. None was in our code for revocation, and the six with our code at both ends were of a new stream that gRPC hands on. A true race inside OpenSSL would go unseen there.

**P91** was run at an eighth of its size: 1,000 hosts, 80 moves a second, 1.0001 for each VM. Its checker failed a rollout that was given higher limits.

## The check on 7846b04
All four ran for ten minutes on 7846b04, with the fresh seed 512259857. No byte was wrong and no VM ran twice. But the check **did not pass**: it met two open bugs, and no other.

| history | what it did | breaches |
| --- | --- | --- |
| agents | 1,719 moves, 2,256 faults, 91 million reads, 68 second attempts and 68 fresh boots | **P12 and P14, 11 times:** [a VM that has a manager was lost](../bugs/libvirt/managed-vm-gets-no-second-attempt.md) with both its VMMs. **P40 19 times and P41 6 times:** [a destination told of an ending, and a `retry` then completed the move](../bugs/ownership/failed-and-then-completed.md) |
| fleet | 181 moves, 55 faults, 59 reboots | none |
| libvirt | 58 moves, 99 faults, 45,534 confirmed writes | none |
| qemu | 47 moves on QEMU 7.2, 17,045 confirmed writes | none |

One more fix, to resends, came after that. On d7c7d47, which has it, only the agents' history ran, for three minutes from seed 746970230: 686 moves, 758 faults, and the same two bugs, 4 and 7 times.
The histories do not draw the other known issues, and judge no latency.

## The checks that led there
Someone who wrote none of the programs ran these and the last, on a crowded machine. *Aimed* runs had only the shape `widows`, in which the source's VMM dies in the pause.

| code | seed | moves of agents; fleet; libvirt; QEMU | breaches |
| --- | --- | --- | --- |
| 69f4bd0 | 375764559 | 385; 180; 54; 21 | P14 3 times: [no second attempt](../bugs/ownership/no-second-attempt.md). One false alarm of QEMU's judge |
| a draft of d72593e, aimed | 591683951 | 325 | The two open bugs. P40 once more: [`unknown` became `completed`](../bugs/fleet/arrived-vm-called-lost.md) |
| d72593e | 753982193 | 342; 193; 60; 52 | P40 twice, open |
| c4a2252 | 729784369 | 268; 160; 50; 41 | The two open bugs, 6 times |
| c4a2252, aimed, with two more faults | 225730055 | 331 | Those, that change of an ending, and 19 losses by [two](../bugs/ownership/dying-vmm-was-given-the-vm-back.md) [bugs](../bugs/ownership/saved-state-that-no-agent-read.md) that testers had just found. So the new draws can catch them |
| 4aec9e8, aimed, with those mended | 142978066 | 749 | Only the two open bugs: P14 30 times, P40 47 and P41 11, in 125 second attempts and 78 fresh boots |
| 8ce1deb | 862479373 | 328; 188; 44; 43 | Only the two open bugs, 12 times |

**The agents' judge had grown looser** after ab253c7, as a tester showed with a forged record: a late cancel, or the pause's timeout, excused a loss in postcopy too. That is mended, and the self-test has the forgery.
It now also counts these as breaches: a loss for which the source's VMM had not begun a resume, `lost` of a VM that has arrived, and a copy that starts after it was called lost or the VM was booted afresh.

**What it still excuses.** A loss with the VMM that ran the VM, with the source's power, by an `abandon`, or with a VMM that died within half a second of its save, or stalled, before the destination had the state.
An ending that changes across a restart on a bad disk. And it has one new excuse: an operator's `retry` overrides an accepted cancel whose VMM has died.

**QEMU's judge** expected a move to complete after a resize, which [is now refused](../bugs/qemu/grown-disk-arrived-short.md). It now demands that refusal. The same seed then passed, with 56 moves.

**Changed tests** were read against ab253c7. No limit or timeout was eased. Two promises on [local users](../bugs/security/local-user-blocks-a-reboot.md) went from passing tests to expected failures, as the price of a fix, and chaos has an excuse for the open bug of P40.
Chaos no longer excuses a loss for any kill of the source's agent, a bad disk of an earlier round, or any reason once a VMM was killed, unless an agent was too.

## The first two checks
| history | on 95c73a8, before the fixes | on 556572b, after most of them |
| --- | --- | --- |
| agents | From seed 441848178: 1,696 moves, 2,327 faults. **Breaches** | From seed 358670195: 1,714 moves, 2,528 faults, 83 million reads. **7 breaches of P40** |
| fleet | Seed 1350590927: 168 moves | Seed 2007648952: 214 moves, 50 faults, 74 reboots |
| libvirt | 37 moves. **3 breaches of P74** | 53 moves, 88 faults, 36,169 confirmed writes |
| qemu | Seed 748482183, QEMU 7.2: 48 moves | Seed 143543297, QEMU 10: 38 moves, 6,644 confirmed writes |
| besides | About 1,300 moves under ten more kinds of fault, 1,250 with a kill or an error armed at a system call, most of the audit's cases of the agent, and 349 of the project's tests | Six replays of seed 653458595 with those ten kinds: 413 moves, and all ended. **One breach of P44**, and one alarm of P40. Four moves failed for a planted shortage and kept their VMs, as P21 allows |

Each history ran for ten minutes, on a machine so crowded that no latency could be judged. The first check's records were deleted by accident,
so its breaches were put down to known bugs by their text and their faults.

## The check on 23582c4
Seed 190929801, for eight minutes: 2,323 moves of agents under 3,186 faults, 138 of the fleet, 54 of libvirt and 52 of QEMU.
No byte was wrong, no VM ran twice, and none was lost beyond what the promises allow. But the check **did not pass**. It had ten alarms:

| alarms | promise | what they were |
| --- | --- | --- |
| 5 | P40 | Two bugs, mended since: [unknown, and then completed](../bugs/ownership/unknown-and-then-completed.md), and [a running QEMU that is said to have ended](../bugs/qemu/running-qemu-said-to-have-ended.md) |
| 1 | P39 | The harness's manager left without claiming the VM. Settling that found [a wrong refusal](../bugs/libvirt/unclaimed-move-said-to-finish-by-itself.md) |
| 1 | P76 | A restarted libvirtd resumed the source after `virsh migrate --suspend` had succeeded. It did so in 4 of 5 native runs too. The judge lacked that case |
| 3 | P22, P48, P15 | The harness's own faults, the last of them only probably |

## The checks from ab253c7 on
Someone who wrote none of the code mended the harness, drew more, and ran it on a crowded machine. No byte was wrong, and no VM ran twice. But the check **did not pass**.

| code | seed | moves of agents; libvirt; QEMU | breaches |
| --- | --- | --- | --- |
| ab253c7, the old draws | 987871479 | 987; 54; 45 | P88: a rollout counted 17 moves of 14. Judged again by the new rules, P40 too |
| ab253c7 | 747221959 | 550; 43; 35 | P14 twice, P40 once |
| cd2f7bb | 427782327 | 1,412; none; none | P13 3 times, P14 5 more times, P40 18 times |
| 40f11e4, with the keeper | 389226361 | 393; 37; 36 | P14 3 times |
| 31dfad3, nearly every move aimed at the only copy | 380531853 | 297; none; none | P14 8 times. The only copy met a restart of its agent in 61 moves, and none was lost by that |

- **P14** was each time [the lack of a second attempt](../bugs/ownership/no-second-attempt.md): the source's VMM died, and then the destination's did, or failed one load.
- **P13** was [the restart that dropped the only copy](../bugs/ownership/restart-drops-the-only-copy.md), and **P40** [these](../bugs/ownership/unknown-and-then-completed.md) [two](../bugs/qemu/running-qemu-said-to-have-ended.md). Neither showed after its fix.
- **P88** was new. A host that was cordoned or drained before a new planner had heard it had its latest moves [counted again](../bugs/fleet/moves-counted-twice-after-a-cordon.md). The case passes on 40f11e4.
- **P22 and P8.** On 31dfad3, `agents --shape far --set delay_ms=150 --seed 548843868 --episodes 2` had a precopy that sent a VM ten times over and did not end, with no fault, and then a vCPU that waited 36 s.
  [Healthy lanes were given up](../bugs/transfer/long-path-loses-its-lanes.md). The same command passes on c4a2252.

**The alarms of 23582c4, judged afresh.** P22: damaging a full disk raised an error in the harness, which then started no agent. P48: the claim of one move replaced the orders of the next. P39: the harness
took a move for over once the source's VMM had died. All three are mended. P15 was the judge's: the VMM died before the source had begun to fill it, and a later one rightly got the VM. P76 is now
excused only if a restarted libvirtd's own log shows that it sent the `cont`.

**Made stricter then.** `unknown` needs a VMM that went while its agent was down, or a bad disk, and then the reason must be true. An ending may change only across a restart on a bad disk. A lost only copy is a breach unless its host lost power.
An `abandon` of a move that was stuck excuses no loss. A timeout must have passed. P47 fails if neither host gives a count and the destination's disk was sound.

**The judges can fail.** The agents' passes its self-test, with ten more forgeries, and caught a build without [the padding before a small state](../bugs/transfer/path-drops-large-packets.md). libvirt's caught its three plants.

**The 33 promises that only tests cover.** For each, one bug was planted in a copy of ab253c7, and its test run with and without it. That tries one clause of each, and not all.
- 31 tests failed as they should. For P64 the socket's ACL hides a missing check of the caller from the test of real processes, and `UnixListener.AdmitsOnlyListedUsers` catches it. So that makes 32.
- **P63 had no test** that a migration's key is drawn at random. [It has one now](../../tests/transfer/test_fingerprint_keys.py).
- P5, P6 and P91 were held only to tests of their mechanisms. No test that passes asserts their figures, and none was measured. Of P92 only `pageferry check` was tried.

## The judges after 556572b
In the second check the agents' judge raised 22 alarms. The judges then moved into the lab, and judged the same record again, with these changes.
- **Stricter.** A managed move may fail "without a dirty log" only if its VMM has none, or its log did fail: any such failure was excused, which hid
  [a bug](../bugs/ownership/a-restart-said-that-the-vmm-had-no-log.md). The death of the destination's VMM excuses a loss only once `resume` was called, or if its agent has restarted too.
  A source must not say `failed` or `cancelled` of a VM whose VMM died while paused. Exit code 17 is judged. A rollout may count no move that ended before it.
- **Seven alarms of P47 were the judge's.** A source that learns an ending from its peer says so, and shows 0 passes. The destination's count is then judged.
- **Eight of P40 were too.** P40 lets a host say that it does not know, and the judge allowed that only after `abandon`. It now also does for a managed move whose agent has restarted and whose VMM has really gone.
  It still excuses an ending that changes after a bad disk, so it counts [that bug](../bugs/ownership/unknown-and-then-completed.md) only where the disk was sound.
- The recorder dropped a status that a watch had shown first, so some endings were judged only by the watch's exit code. Its self-test showed that after the runs of this page, and it is mended.
- The guest sets `PAGEFERRY_TRACKED_WRITES` where it had set no flag, since the kernel's tracking would otherwise go untried.

Run from the lab on 3bce28d for three minutes, with seed 969457763, they found one of those breaches of P40 again, and nothing else.

## Each promise, in the first two checks
A bug in brackets breaks the promise by the audit's word, and the first check did not run its case again.

| | on 95c73a8 | on 556572b |
| --- | --- | --- |
| P1 | **broken:** [incoming vmm emptied a file in use](../bugs/security/an-incoming-vmm-emptied-a-file-in-use.md), [refused page of a memfd](../bugs/transfer/a-refused-page-of-a-memfd.md) ([sata answers not logged](../bugs/qemu/sata-answers-not-logged.md), [virtio pmem not logged](../bugs/qemu/virtio-pmem-not-logged.md), [dirty log believed for any device](../bugs/qemu/dirty-log-believed-for-any-device.md)) | held |
| P2 | **broken:** [incoming vmm emptied a file in use](../bugs/security/an-incoming-vmm-emptied-a-file-in-use.md), [refused page of a memfd](../bugs/transfer/a-refused-page-of-a-memfd.md) | held |
| P3 | held | held |
| P4 | not checked ([bulk ahead of a fault](../bugs/transfer/bulk-ahead-of-a-fault.md), [bulk ahead on real processes](../bugs/transfer/bulk-ahead-on-real-processes.md)) | not in a history |
| P5 | not checked ([faults over 5 ms](../bugs/transfer/faults-over-5-ms.md)) | not in a history |
| P6 | not checked | not in a history |
| P7 | not checked for latency | not in a history |
| P8 | **broken:** [slow chunk never arrives](../bugs/transfer/slow-chunk-never-arrives.md), [one failed userfaultfd call froze a vm](../bugs/transfer/one-failed-userfaultfd-call-froze-a-vm.md), [lane that stays down](../bugs/transfer/lane-that-stays-down.md), [path drops large packets](../bugs/transfer/path-drops-large-packets.md), [punched huge page was never served](../bugs/transfer/a-punched-huge-page-was-never-served.md), [realtime lanes spun in openssl](../bugs/transfer/realtime-lanes-spun-in-openssl.md) ([long path sends for ever](../bugs/transfer/long-path-sends-for-ever.md), [faults beyond 4096](../bugs/transfer/faults-beyond-4096.md)) | held |
| P9 | **broken:** [failed resume at the source](../bugs/ownership/failed-resume-at-the-source.md) ([abort that did nothing](../bugs/fleet/abort-that-did-nothing.md)) | held |
| P10 | not checked for size | not in a history |
| P11 | **broken:** [abandon while the vmm lives](../bugs/ownership/abandon-while-the-vmm-lives.md), [stale move hid the latest](../bugs/reporting/stale-move-hid-the-latest.md) | held |
| P12 | **broken:** [restart drops the only copy](../bugs/ownership/restart-drops-the-only-copy.md), [never run vm discarded](../bugs/ownership/never-run-vm-discarded.md), [stalled source lost a saved vm](../bugs/ownership/stalled-source-lost-a-saved-vm.md), [no second attempt](../bugs/ownership/no-second-attempt.md), [kill before sealing left pages lent](../bugs/transfer/a-kill-before-sealing-left-pages-lent.md) ([unwritable log killed qemu](../bugs/qemu/unwritable-log-killed-qemu.md), [paused domain needed take over](../bugs/libvirt/paused-domain-needed-take-over.md), [agent stopped for good](../bugs/service/agent-stopped-for-good.md)) | held, but for the known issues, which it excuses |
| P13 | **broken:** [restart said that the vmm had no log](../bugs/ownership/a-restart-said-that-the-vmm-had-no-log.md), [restart drops the only copy](../bugs/ownership/restart-drops-the-only-copy.md), [launched vmm shut out](../bugs/service/launched-vmm-shut-out.md), [upgrade shut a running vm out](../bugs/service/upgrade-shut-a-running-vm-out.md), [source never learnt an unsaved ending](../bugs/ownership/source-never-learnt-an-unsaved-ending.md) | held, but for [the only copy](../bugs/ownership/restart-drops-the-only-copy.md), which it excuses |
| P14 | **broken:** [incoming vmm emptied a file in use](../bugs/security/an-incoming-vmm-emptied-a-file-in-use.md), [restarted source gave up a loaded vm](../bugs/ownership/restarted-source-gave-up-a-loaded-vm.md), [source spun on a dead vmm](../bugs/ownership/source-spun-on-a-dead-vmm.md), [stalled source lost a saved vm](../bugs/ownership/stalled-source-lost-a-saved-vm.md) | held |
| P15 | **broken:** [never run vm discarded](../bugs/ownership/never-run-vm-discarded.md) ([stale claim](../bugs/libvirt/stale-claim.md)) | held |
| P16 | held ([cont failed after the handover](../bugs/qemu/cont-failed-after-the-handover.md)) | held |
| P17 | held | held |
| P18 | held | held |
| P19 | **broken:** [abandon of a whole vm](../bugs/ownership/abandon-of-a-whole-vm.md), [abandon while the vmm lives](../bugs/ownership/abandon-while-the-vmm-lives.md) | held |
| P20 | **broken:** [stale move hid the latest](../bugs/reporting/stale-move-hid-the-latest.md) | held |
| P21 | **broken:** [one failed userfaultfd call froze a vm](../bugs/transfer/one-failed-userfaultfd-call-froze-a-vm.md), [refused page of a memfd](../bugs/transfer/a-refused-page-of-a-memfd.md) ([no thread killed a domain](../bugs/libvirt/no-thread-killed-a-domain.md)) | not in a history |
| P22 | **broken:** [realtime lanes spun in openssl](../bugs/transfer/realtime-lanes-spun-in-openssl.md), [source spun on a dead vmm](../bugs/ownership/source-spun-on-a-dead-vmm.md), [poisoned page killed every agent](../bugs/transfer/a-poisoned-page-killed-every-agent.md) ([silent lanes hold the link](../bugs/transfer/silent-lanes-hold-the-link.md), [ledger changed between two reads](../bugs/security/ledger-changed-between-two-reads.md)). In 2 of 6 replays of seed 653458595 a move did not end, for no known cause | held. In six replays of that seed every move ended, so the cause is still not known |
| P23 | **broken:** [failed resume at the source](../bugs/ownership/failed-resume-at-the-source.md) (`STAYED` for a VM that is paused) | held |
| P24 | held | held |
| P25 | held | held |
| P26 | held | held |
| P27 | **broken:** [log that failed to start stayed off](../bugs/transfer/a-log-that-failed-to-start-stayed-off.md) | held |
| P28 | held in part: none counted for a sound log | held in part, as before |
| P29 | **broken:** [managers leave to throttle was read once](../bugs/libvirt/a-managers-leave-to-throttle-was-read-once.md) | held |
| P30 | held in tests | not in a history |
| P31 | held | held |
| P32 | held for holes. NUMA not checked | not in a history |
| P33 | held in tests | not in a history |
| P34 | no write was lost. A move may not end: [kill before sealing left pages lent](../bugs/transfer/a-kill-before-sealing-left-pages-lent.md) | held |
| P35 | held for the bounds. Swap not checked | not in a history |
| P36 | **broken:** [refused order began](../bugs/service/refused-order-began.md) ([stale claim](../bugs/libvirt/stale-claim.md), [offer taken back](../bugs/libvirt/offer-taken-back.md), [abort that did nothing](../bugs/fleet/abort-that-did-nothing.md)) | held |
| P37 | **broken:** [paused vm starved by faults](../bugs/transfer/paused-vm-starved-by-faults.md), [restart said that the vmm had no log](../bugs/ownership/a-restart-said-that-the-vmm-had-no-log.md) | held |
| P38 | **broken:** [cancel answered from an earlier move](../bugs/ownership/cancel-answered-from-an-earlier-move.md), [preparing destination forgot a cancel](../bugs/ownership/preparing-destination-forgot-a-cancel.md) | held |
| P39 | **broken:** [launched vmm left behind](../bugs/service/launched-vmm-left-behind.md) | held |
| P40 | **broken:** [stalled vmm said to have ended](../bugs/reporting/stalled-vmm-said-to-have-ended.md), [failed resume at the source](../bugs/ownership/failed-resume-at-the-source.md), [dead vm said to run on](../bugs/reporting/dead-vm-said-to-run-on.md), [arrived vm called lost](../bugs/fleet/arrived-vm-called-lost.md) | **broken:** [unknown and then completed](../bugs/ownership/unknown-and-then-completed.md), [running QEMU said to have ended](../bugs/qemu/running-qemu-said-to-have-ended.md) |
| P41 | **broken:** [failed resume at the source](../bugs/ownership/failed-resume-at-the-source.md), [cancel answered from an earlier move](../bugs/ownership/cancel-answered-from-an-earlier-move.md), [dead vm said to run on](../bugs/reporting/dead-vm-said-to-run-on.md), [endless watch](../bugs/reporting/endless-watch.md). Once a watch exited with 15 on a slow agent, which did not repeat | held |
| P42 | **broken:** [stalled vmm said to have ended](../bugs/reporting/stalled-vmm-said-to-have-ended.md) | held |
| P43 | **broken:** [agent waited for dead vmms](../bugs/service/agent-waited-for-dead-vmms.md), [scrape cut short](../bugs/reporting/scrape-cut-short.md), [realtime lanes spun in openssl](../bugs/transfer/realtime-lanes-spun-in-openssl.md) | held |
| P44 | **broken:** [explain hid that it lacked its half](../bugs/reporting/explain-hid-that-it-lacked-its-half.md), [explain blames the wrong host](../bugs/reporting/explain-blames-the-wrong-host.md) ([neighbours request left a fault unexplained](../bugs/transfer/a-neighbours-request-left-a-fault-unexplained.md)) | **broken:** [explain after a full disk](../bugs/reporting/explain-after-a-full-disk.md) |
| P45 | held ([dry run of a domain](../bugs/libvirt/dry-run-of-a-domain.md)) | not in a history |
| P46 | **broken:** [restart lifted an operators cap](../bugs/transfer/restart-lifted-an-operators-cap.md) | held |
| P47 | **broken:** [forgotten postcopy order](../bugs/ownership/forgotten-postcopy-order.md), [quiet pass prolongs precopy](../bugs/transfer/quiet-pass-prolongs-precopy.md), [lane that stays down](../bugs/transfer/lane-that-stays-down.md) | held |
| P48 | **broken:** [paused vm starved by faults](../bugs/transfer/paused-vm-starved-by-faults.md) ([start limit of incoming vms](../bugs/service/start-limit-of-incoming-vms.md)) | held |
| P49 | **broken:** [hanging disk kept the vm paused](../bugs/ownership/hanging-disk-kept-the-vm-paused.md), [path drops large packets](../bugs/transfer/path-drops-large-packets.md), [punched huge page was never served](../bugs/transfer/a-punched-huge-page-was-never-served.md), [abandon of a whole vm](../bugs/ownership/abandon-of-a-whole-vm.md) | held |
| P50 | **broken:** [agent waited for dead vmms](../bugs/service/agent-waited-for-dead-vmms.md). Bad input held | not in a history |
| P51 | metrics held. Alerts **broken:** [scrape cut short](../bugs/reporting/scrape-cut-short.md). The runbook's steps not checked | not in a history |
| P52 | held in tests | not in a history |
| P53 | held | held |
| P54 | held | held |
| P55 | not checked beyond tests ([silent lanes hold the link](../bugs/transfer/silent-lanes-hold-the-link.md)) | not in a history |
| P56 | **broken:** [slow link is sent everything again](../bugs/transfer/slow-link-is-sent-everything-again.md), [slow chunk never arrives](../bugs/transfer/slow-chunk-never-arrives.md) | not in a history |
| P57 | held in tests | not in a history |
| P58 | **broken:** [upgrade shut a running vm out](../bugs/service/upgrade-shut-a-running-vm-out.md) | not in a history |
| P59 | held in tests | not in a history |
| P60 | held in tests only ([first revocation](../bugs/security/first-revocation.md), [revoked in precopy](../bugs/security/revoked-in-precopy.md)) | not in a history |
| P61 | bad frames held in tests. Floods not checked ([empty tls records](../bugs/security/empty-tls-records.md), [key update flood](../bugs/security/key-update-flood.md)) | not in a history |
| P62 | **broken:** [poisoned page killed every agent](../bugs/transfer/a-poisoned-page-killed-every-agent.md) ([ledger changed between two reads](../bugs/security/ledger-changed-between-two-reads.md), [one vmm attached many times](../bugs/security/one-vmm-attached-many-times.md), [lingering sockets](../bugs/service/lingering-sockets.md), [agent cannot be killed](../bugs/service/agent-cannot-be-killed.md)) | not in a history |
| P63 | not checked | not in a history |
| P64 | held in tests only ([local user kept vmms out](../bugs/security/local-user-kept-vmms-out.md)) | not in a history |
| P65 | not checked | not in a history |
| P66 | not checked ([one host locks a cell out](../bugs/fleet/one-host-locks-a-cell-out.md)) | not in a history |
| P67 | held on one QEMU 7.2 ([overlay stayed behind](../bugs/qemu/overlay-stayed-behind.md), [move during a block job](../bugs/qemu/move-during-a-block-job.md), [device plugged in during a move](../bugs/qemu/device-plugged-in-during-a-move.md), [cache unsafe not refused](../bugs/qemu/cache-unsafe-not-refused.md)) | held |
| P68 | not checked | held for a locked disk. No failed load was drawn |
| P69 | not checked ([cont took the disks](../bugs/qemu/cont-took-the-disks.md), [held reset wiped memory](../bugs/qemu/held-reset-wiped-memory.md)) | no two QEMUs ran. No such `cont` or reset was drawn |
| P70 | held ([settings never put back](../bugs/qemu/settings-never-put-back.md)) | held |
| P71 | held ([sata answers not logged](../bugs/qemu/sata-answers-not-logged.md), [virtio pmem not logged](../bugs/qemu/virtio-pmem-not-logged.md), [dirty log believed for any device](../bugs/qemu/dirty-log-believed-for-any-device.md)) | held |
| P72 | not checked ([backends changed places](../bugs/qemu/backends-changed-places.md), [stop was undone](../bugs/qemu/stop-was-undone.md), [device plugged in during a move](../bugs/qemu/device-plugged-in-during-a-move.md), [cache unsafe not refused](../bugs/qemu/cache-unsafe-not-refused.md), [hv balloon and block drivers](../bugs/qemu/hv-balloon-and-block-drivers.md)) | not in a history |
| P73 | not checked | not in a history |
| P74 | **broken:** [postcopy told too early](../bugs/reporting/postcopy-told-too-early.md), by its symptom ([unwritable log killed qemu](../bugs/qemu/unwritable-log-killed-qemu.md), [cont failed after the handover](../bugs/qemu/cont-failed-after-the-handover.md), [source kept a dead copy](../bugs/ownership/source-kept-a-dead-copy.md)) | held |
| P75 | no other breach ([cont failed after the handover](../bugs/qemu/cont-failed-after-the-handover.md), [stale claim](../bugs/libvirt/stale-claim.md), [postcopy told too early](../bugs/reporting/postcopy-told-too-early.md), [libvirt 11 could not move](../bugs/libvirt/libvirt-11-could-not-move.md)) | held |
| P76 | no breach ([stale claim](../bugs/libvirt/stale-claim.md), [offer taken back](../bugs/libvirt/offer-taken-back.md)) | held |
| P77 | **broken:** [postcopy told too early](../bugs/reporting/postcopy-told-too-early.md), by its symptom | held |
| P78 | not checked | not in a history |
| P79 | no breach ([cleartext by capability](../bugs/security/cleartext-by-capability.md), [cleartext by missing symbol](../bugs/security/cleartext-by-missing-symbol.md)) | no memory was seen in the clear. No attacker was drawn |
| P80 | not checked ([reset blocked the claim](../bugs/libvirt/reset-blocked-the-claim.md)) | not in a history |
| P81 | not checked | not in a history |
| P82 | held | held |
| P83 | held ([late steady state](../bugs/transfer/late-steady-state.md), [reboot under an arriving domain](../bugs/libvirt/reboot-under-an-arriving-domain.md), [old intent erases a grant](../bugs/fleet/old-intent-erases-a-grant.md)) | held |
| P84 | held ([dead host back with a grant](../bugs/fleet/dead-host-back-with-a-grant.md), [unheard host has no rack](../bugs/fleet/unheard-host-has-no-rack.md)) | held |
| P85 | held ([rollout done without a host](../bugs/fleet/rollout-done-without-a-host.md), [refused reboot counts as granted](../bugs/fleet/refused-reboot-counts-as-granted.md)) | held |
| P86 | held ([move loses its room](../bugs/fleet/a-move-loses-its-room.md), [planner overfills small pages](../bugs/fleet/planner-overfills-small-pages.md), [order goes to a former cell](../bugs/fleet/order-goes-to-a-former-cell.md)) | held |
| P87 | held ([watch succeeds when its cell stops](../bugs/fleet/watch-succeeds-when-its-cell-stops.md), [drain succeeds with vms left](../bugs/fleet/drain-succeeds-with-vms-left.md), [drain loses a vm in silence](../bugs/fleet/drain-loses-a-vm-in-silence.md), [drain tries two destinations for ever](../bugs/fleet/drain-tries-two-destinations-for-ever.md), [dry run misses a vmm](../bugs/reporting/dry-run-misses-a-vmm.md)) | held |
| P88 | held ([refused reboot counts as granted](../bugs/fleet/refused-reboot-counts-as-granted.md), [vm lost with its source pauses nothing](../bugs/ownership/vm-lost-with-its-source-pauses-nothing.md), [abort does not stop reboots](../bugs/fleet/abort-does-not-stop-reboots.md), [old moves pause a rollout](../bugs/fleet/old-moves-pause-a-rollout.md)) | held |
| P89 | held | held |
| P90 | held ([fast clock loses a cordon](../bugs/fleet/fast-clock-loses-a-cordon.md), [late uncordon](../bugs/fleet/late-uncordon.md)) | held |
| P91 | not checked | not in a history |
| P92 | not checked, but for `./dev build` ([shutdown in postcopy](../bugs/service/shutdown-in-postcopy.md), [check tried only as root](../bugs/service/check-tried-only-as-root.md)) | not in a history |

## The list
It is what the brief and the documents promised at 95c73a8, and is frozen, so that weakening a document passes nothing. The
sources are the brief, `h` for include/pageferry.h, and the documents by name. **LESS** marks where the documents then promised
less than the brief, whose wording counts. *Checked by* names one of the histories, or only the project's own tests.

| | promise | source | checked by |
| --- | --- | --- | --- |
| | **The brief, in its own strength** | | |
| P1 | After completion, destination memory is byte-identical to the source's memory at switchover. **LESS:** promises 1 excepts a dirty log that misses a write in silence, and writes behind the page tables that the VMM did not declare | brief; promises 1 | agents |
| P2 | A guest never reads a torn, zeroed or stale page. **LESS:** the same exceptions; and with lending a failed mapping can leave a hole that a vCPU crashes on, or in which it sees another mapping | brief; promises 2; lending | agents |
| P3 | Each page is placed once, whole and atomically, even if it arrives on both channels. **LESS:** lending runs the guest on parts of a page and maps it anew; "opened" runs are mapped by the kernel | brief; promises 2; metrics | agents |
| P4 | With bulk saturating the link, an urgent fault never waits behind more than one bounded chunk of bulk, nor behind a bulk write stuck on a full socket; huge pages are cut into bounded chunks. **LESS:** two chunks (512 KiB), only on a link of its own, with the rate known and no thread held up; "aimed at"; 3 MiB was seen; the warm-up is outside it | brief; promises 3, Limits; network | tests |
| P5 | With bulk saturating the link, p99 fault service is under 5 ms for 2 MB pages. **LESS:** only with quiet cores, no loss, no tenants and up to 600 faults a second; above six at once it is the wire's floor plus 5 ms; many scenarios miss it (up to 190 ms) | brief; promises 3; performance | tests |
| P6 | For 1 GB pages, p99 fault service is within about the page's wire time plus 5 ms. **LESS:** "one fault" alone; a database's slowest takes 433 to 492 ms | brief; promises 3; performance | tests |
| P7 | A storm of 300 vCPUs does not make the slowest fault take hundreds of times the median; many faults on a page are one request, none starves, and small ones overtake a 1 GiB one | brief; promises Links | tests |
| P8 | If either channel is cut, vCPUs may stall but no request is lost. After reconnection every outstanding fault is served and migration completes. **LESS:** before the handover an outage over `peer_timeout` or `pause_timeout` fails the move | brief; promises 4, Limits | agents |
| P9 | A cancel before switchover leaves the VM running unchanged on the source. **LESS:** a cancel at the destination is only a request, and may be forgotten; one is refused while a stalled VMM has not attached again | brief; promises 5, Limits | agents |
| P10 | The system is hybrid precopy then postcopy, faults have a channel of their own and interrupt a huge page in mid-send, it is written in C++, and it moves VMs of 256 to 768 GB. **LESS:** the largest VMs that are full of data were only simulated | brief; README | tests |
| | **One VM, one owner** | | |
| P11 | A VM never runs in two places, but for a `take-over` from a source that was not off. No timeout decides who owns it: whoever is unsure stays paused | promises 6; README | agents |
| P12 | Killing, pausing or cutting off a process costs time, never a right answer or the VM. Only the death of the destination's VMM after the handover, or of the source's VMM with its agent, or `abandon`, loses it (and a source VMM that dies before its state is saved) | promises 6, Limits; runbook | agents |
| P13 | A restarted agent picks its migrations up, at any point, also with an old, empty, damaged or full disk, and finds out the truth. Restarting an agent is safe at any time | promises Processes; runbook | agents |
| P14 | Killing the paused source VMM loses nothing while its agent lives | promises Processes | agents |
| P15 | Losing the destination, or a callback that fails, before the handover leaves the VM running at the source | promises Processes, Operators; h | agents |
| P16 | A `resume` that fails at the destination is called again every second, and loses nothing | promises; h | agents |
| P17 | The source lets go (`MOVED`) only after the destination has all memory and has resumed the VM. It then does let go, and no agent holds any of the memory | promises Processes, Steps | agents |
| P18 | Only a VMM's exit or detach is its death. One whose connection broke attaches again, which costs at most the move, before the handover | promises; vmm | agents |
| P19 | After a host is destroyed, status says what it waits for, nothing is guessed or zero-filled, and only `abandon` gives the VM up. `abandon` is refused while the move could still finish | promises; runbook; cli | agents |
| P20 | `take-over` runs a VM only if all of it is there, its source has been silent for `peer_timeout` or has lost it, and no cancel was heard. A source that returns lets go, or says `RUNS TWICE` | promises; cli | agents |
| P21 | A shortage of descriptors, memory, threads or disk, in an agent or the library, aborts nothing and loses no VM. A move without room is refused at its start; room that runs out in postcopy is waited for | promises; configuration | tests |
| P22 | No agent or VMM crashes or hangs by pageferry's doing, whatever its cores and priorities; the watchdog notices a stuck thread | promises; install; configuration | agents |
| | **To VMMs** | | |
| P23 | Callbacks come in order (pause, save, then ended or resume; load, resume, ended), one at a time, and no step that is done is repeated. Only `DISCARDED` may overlap. Each migration has one ending, and a true one | h; promises; vmm | agents |
| P24 | `load` gets exactly the bytes that were last saved, up to 64 MiB, through cuts and kills, and may read guest memory | h; promises Links | agents |
| P25 | `pageferry_page_is_here()` returns 1 only for a page that is here and good, and does so for all once the VM has arrived | h | agents |
| P26 | The dirty log is collected only while on, with offsets that are multiples of 256 KiB and at most 1 GiB at once. It is off after every ending and while there is no agent | h; promises Log | agents |
| P27 | A log that fails, or was off, vouches for nothing, whatever changes in mid-move; no logged write is lost by a kill or a cut; a failed log starts again; a log that hangs is named, and does not stop the VM arriving | promises Log | agents |
| P28 | `--verify` delivers and counts the blocks that tracking missed, and counts none for a sound log | cli; promises Log | agents |
| P29 | No guest is slowed without a cap (or a manager's leave), nor with `--no-throttle`, nor while paused. The throttle is lifted on every ending, when the agent dies, and a second after it hangs | promises Cap; h; cli | agents |
| P30 | With a cap on postcopy, the VM is paused only when the forecast fits or on an order; otherwise it stays and is told why. An overrun is reported and never ends postcopy | promises Cap; cli | tests |
| P31 | An incoming VMM's old contents are dropped; detaching from an arriving VM makes its memory inaccessible; a discarded copy never reads as zeros | h; promises; vmm | agents |
| P32 | On 4 KiB pages holes stay holes at both ends, also after a refused move, and zeros become holes. Memory arrives under its VMM's NUMA policy | promises Operators | tests |
| P33 | A VM boots while its agent is down or stopped, and attaches later; an incoming one does not start | promises Fleet; h | tests |
| P34 | Lending loses no write, whoever is killed; the VM ends on huge pages in the mappings that it began with; taking back needs no agent; nothing is lent to a VMM that has not allowed it | promises Lending | agents |
| P35 | Lent memory and mappings stay within their bounds, also across a restart, and are not swapped | promises Lending; lending | tests |
| P36 | Under a manager, the VM is handed over only on the destination's claim or the source VMM's exit; until then the manager can resume the source whatever became of the link; wanting it on both hosts gets it on one | promises Manager; vmm | agents |
| P37 | Under a manager, all memory arrives before the VM runs unless postcopy was permitted and ordered; it is paused only when the rest fits the downtime; the move ends whatever its log does; an offer with postcopy lapses when the destination is lost | promises Manager, Log | agents |
| | **To operators** | | |
| P38 | The answer to a cancel is the truth: 0 means that the VM stays, and it is refused only after the handover or a failure, with the reason. One at the destination never destroys the only copy, and exit 15 means that the request stands | promises; cli | agents |
| P39 | An accepted cancel, or any ending with the VM at the source, frees the destination's memory, however late it can be reached | promises Operators | agents |
| P40 | Both hosts' outcomes say where the VM is, or that the host does not know; they agree, and an ending never changes. "Failed" and "cancelled" at the source mean that the VM runs on there | promises; cli; agent.proto | agents |
| P41 | Exit codes mean what cli.md says: a watch exits 0 only if the move completed, 10 or 11 only if the VM stayed, 12 only if it was lost; a watch outlasts a restart of the agent | cli | agents |
| P42 | Phase and progress never fall, also across a restart, and a host says nothing false while a VMM is stalled | promises; cli | agents |
| P43 | `list`, `status`, scrapes, dry runs, `report` and `explain` are answered under faults, and counters never fall | promises Operators | agents |
| P44 | Either host explains a move, also after a restart, or says what is missing; it names the step that held up a blackout and the rule that ended precopy; the wait for the debrief is 12 s at most | promises; explain | agents |
| P45 | A dry run changes and reserves nothing, and exits 16 if the VM does not fit | cli | tests |
| P46 | A cap on the rate takes effect at once, for a move or a host; a move's outlives its agent; faults and the VM's state never wait for it | cli; promises Links | agents |
| P47 | Precopy ends by itself, and a VM that converges needs no postcopy. `--precopy-passes N` gives exactly N; `postcopy` switches over now; a VM waits for another's postcopy for 10 s at most | promises; cli | agents |
| P48 | VMs move several at once, in both directions, and move again | promises Operators | agents |
| P49 | `list --vms` shows each attached VMM in its true state; a stuck move says what it waits for | cli; runbook | agents |
| P50 | Bad input gets one clear error and the VM runs on. A bad configuration names the file, line and key. The agent exits with 0 on SIGTERM | promises; configuration | tests |
| P51 | Metrics mean what metrics.md says, and each alert has an entry in the runbook whose steps work | metrics; runbook | tests |
| | **Links** | | |
| P52 | Silence is noticed within `link.silence` (250 ms). After a cut, outstanding faults come first and what had arrived is kept | promises Links | tests |
| P53 | In postcopy, faults are served with the bulk channel down, and on bulk with the urgent channel down | promises Links; runbook | agents |
| P54 | A damaged byte is never taken in, with TLS or without; no patch leaves a wrong byte, whatever happens to tags, lanes or agents | promises Links | agents |
| P55 | One VM's bulk, storm or large state does not hold up another's fault, also from another host | promises Links; README | tests |
| P56 | The pace follows a slower or faster link and comes back; on a contended link a host takes its set share; a slow destination costs only time | promises Links | tests |
| P57 | Partly changed blocks travel as patches, zero pages carry no payload, and a fault on a half-sent page moves only the rest | promises Links | tests |
| P58 | Neighbouring versions interoperate; another protocol is refused before anything moves; an agent can be upgraded, and its certificates replaced, in mid-move | promises; install; wire | tests |
| | **Security** | | |
| P59 | A VM's memory goes only to its own VMM at the destination, and only a process that the host vouches for stands for a VM, at either end, also across a restart | promises 7; vmm Trust | tests |
| P60 | Memory travels under mutual TLS 1.3. A peer with no certificate, a wrong, revoked or non-host one, or one for another migration reads and writes nothing; only listed sources send VMs | README; promises Hostile | tests |
| P61 | A bad frame ends only its connection; floods cost bounded memory and stop no other migration; a debrief decides nothing | promises Hostile; threat-model | tests |
| P62 | A VMM that lies, shrinks its file, hangs or rewrites its ledger cannot crash or block the agent (but for two gaps), harm another VM, or choose where its VM goes | promises Hostile; vmm | tests |
| P63 | A tenant cannot craft blocks that look unchanged, nor harm other VMs by fault storms | threat-model | tests |
| P64 | Local sockets check the caller's user, and the log names who gave each order. The agent needs no root, and maps a VM read-only unless it is arriving | promises Hostile; install | tests |
| P65 | Guest memory is in no log, disk, report, trace or core dump. No text from a peer or VMM is run, or becomes markup | promises Hostile; threat-model | tests |
| P66 | Only an operator's certificate gives a planner orders; a host speaks only for itself and cannot forge the intent; agents obey only their cell's planners; revocation holds at agents, planners and the command, also when the list has expired | threat-model; fleet | tests |
| | **QEMU** (P1 to P58 hold for it too) | | |
| P67 | No acknowledged write is lost and TCP connections survive, through cancels, cuts and killed agents, with `cache=none` and on KVM | promises QEMU | qemu |
| P68 | If the destination cannot load the device state, the VM runs on at the source. If `cont` fails there, it arrives stopped and is not lost | promises QEMU; qemu | qemu |
| P69 | A `cont` or `system_reset` from any monitor has no effect on a host that does not own the VM | promises QEMU | qemu |
| P70 | A move never spoils QEMU's own migration or snapshot, nor they a move. After every ending QEMU's settings are as they were, and it can migrate or save at once | promises QEMU | qemu |
| P71 | QEMU's dirty log misses no write of a vCPU or device; when it may have, it is not used and no stale byte arrives; it starts again after a reset | promises QEMU | qemu |
| P72 | A paused VM moves and stays paused; one that is neither running nor paused, or whose memory was replaced, stays; what cannot be moved safely is refused before the guest runs | promises QEMU; qemu | tests |
| P73 | A cap on postcopy is met by slowing all vCPUs, also with a dirty ring, and the operator's own limits are left alone | promises QEMU; qemu | tests |
| | **libvirt** | | |
| P74 | Under a real libvirtd no domain runs twice, is lost or reads a wrong byte, and libvirt and the agents agree on its host, also while it is paused, rebooted, saved or snapshotted and its limits change | promises Manager | libvirt |
| P75 | libvirt's commands, flags and events mean what they do natively; without `--postcopy` the source stays whole until libvirt has run the destination | promises Manager; libvirt | libvirt |
| P76 | A domain that arrives paused is lost neither by the death of a libvirtd or an agent, nor by `abandon`. Once libvirt has heard "completed", only libvirt runs the source again | promises Manager | libvirt |
| P77 | The agents finish a postcopy without libvirtd; one that is cut goes on by itself; a destination lost before its claim leaves the domain running at the source | libvirt | libvirt |
| P78 | Only the QEMU that libvirt started, of the same UUID, sends or receives a domain, whatever names, tickets or pid files say | promises 7 | tests |
| P79 | Nobody on the network can cause a fallback in the clear unless the operator allowed it. QEMU's own migration steps in unasked only for the move's flags or the domain's definition, and the log says why | promises 7; libvirt | libvirt |
| P80 | A balloon frees nothing during a move and works after it; `qemu-monitor-command` can neither snapshot during a move nor hang the handover | promises Manager | tests |
| P81 | Our commands move a domain only through libvirt, and every running domain blocks its host's reboot, also while libvirtd is down | promises Manager; libvirt | tests |
| | **Fleet** | | |
| P82 | A reboot is granted (200) only to a closed host with no VM, no migration and no VMM that is not attached, by a report written after the request, and the grant is stored | promises Steps; fleet | fleet |
| P83 | A host that holds a grant takes no VM until it has rebooted or given the lock back, whatever restarts and whatever etcd loses | promises Fleet | fleet |
| P84 | No more hosts are out than the limits for a cell, a rack and unplanned reboots; a silent host keeps its turn until it is called `--dead` | fleet; promises Steps | fleet |
| P85 | A host counts as patched only with a grant in this rollout and a new boot id; a rollout is done only when every host that is not cordoned is patched | fleet; promises Steps | fleet |
| P86 | A VM goes only to a host in service, not cordoned, with enough free pages of each size and no VM of its group, within the limits of moves for a link | fleet | fleet |
| P87 | A drain moves every VM off, or says why one stays, and outlives its command and its planner; a dry run changes nothing; exit codes 3, 13 and 14 are true | fleet | fleet |
| P88 | A paused rollout starts no move and grants no new reboot. Failed moves, a lost VM or slow faults pause it, each move being judged once, also between planners. Abort puts its hosts back | fleet | fleet |
| P89 | A deposed or paused planner cannot act, and no order is obeyed after its lease. A failover takes at most 15 s. A move that has begun needs neither planner nor etcd | fleet | fleet |
| P90 | A planner has every confirmed change, though etcd was restored or emptied, or else the cell stops and says why until an operator has looked | promises Fleet; fleet | fleet |
| P91 | 8,000 hosts are drained, at 100 moves a second or more and at most 1.1 moves for each VM | brief; fleet | tests |
| | **Installing** | | |
| P92 | `./dev demo`, `./dev test` and the commands of install.md and libvirt.md work as written on Debian 12, and nothing runs as root; `pageferry check` says what a host lacks | README; install; cli | tests |
