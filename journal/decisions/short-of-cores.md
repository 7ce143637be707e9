# Hosts that are short of cores

**The excuse for a lane that has caught up is not merged:** see [the port](porting-the-data-path.md). The figures are of 78979d0c and the commits before it.

**Problem.** Two things collapsed when the agents lacked cores. small-page-storm under `taskset` on 14 cores took four to five times as long as
its wire needs, with the link taken for a fraction of its rate. And lanes were dropped where nothing had failed: 7 in fast-drain, and 47 in convoy.

**Choice.** The control stays, and does not believe late frames while hosts stall. A lane is judged as a flood by the CPU time that it uses on no useful work,
and one that gets no core is given a short turn. Receipts, which are described below, gained nothing and were left out. A `FixedVector` copies only what it holds.

## Why lanes were dropped
Each lane noted any 110 ms in which it had made no step, with its CPU time and its time in the run queue from `schedstat`.

- **Nearly all had been demoted.** The guard against floods made a lane ordinary after 10 ms of frames with no break, *by the wall clock*.
  On full cores a lane waits that long between two frames. It then stood behind all realtime threads: one was runnable for 932 ms, and used under 1 ms.
  It could not send its heartbeat, nor end its own demotion. Its frames were stuck as long, which showed in blackouts and faults.
- **A source's lane reads until it has no input**, and in a storm sent nothing for 306 ms. [It now reads 32 frames at a time](fault-storms.md).
- Connecting again took 0.7 to 1.4 s. We think that is because the thread that accepts is an ordinary one too. That is not changed either.

| option | why or why not |
| --- | --- |
| Take TCP's acknowledgements as a sign of life | A proxy gives them through a cut, and so does the kernel of a stopped agent |
| Bear silence while other lanes are heard | A cut of one connection would be noticed later |
| Let another thread send the heartbeat | A TLS stream has one owner, and the lane's frames would stay stuck |
| **Count the thread's CPU time** | The clock is read only once a burst has lasted 1 ms |
| **Aging:** a lane that has not run for one and a half heartbeats gets 500 µs at the highest precedence | It also covers bulk lanes behind urgent ones. A flood gains 500 µs a lane in 75 ms |

Neither changes how long silence is borne, so a cut is noticed as before.

### Sound lanes were still demoted
A reader that is slower than its source never runs out of input, and so does use 10 ms of CPU with no break. With aging alone, such a lane lived on one turn in 75 ms.

| option | why or why not |
| --- | --- |
| Excuse each byte of payload | Zeros, patches and requests for tags are sound too, and bring few bytes |
| Rest every lane in place of demoting it | A flood on urgent lanes would keep most of the cores from all bulk |
| **Excuse a bulk lane whenever it has got through what was waiting** | A sound source waits for acknowledgements, so that is a few batches. A flood leaves megabytes, and is demoted as before. One that waits for acknowledgements could always escape, by leaving a break every 10 ms |
| **Excuse 200 µs for each run of pages that is placed**, and at the source 20 µs for each block that is sent | Both happen about once to a block. Urgent lanes get nothing more |

The price is that a flood of frames which are cheap for their bytes, on bulk lanes, may no longer be demoted. It then takes turns with other bulk lanes, as a sound migration does, and holds up no fault.

### Ordinary threads got no core
Eight bulk lanes on four cores fill them, since one's break is another's turn. In 4 of 15 first passes, the rate that `status` showed was 95 to 136 Gbit where the others showed 30 to 45.
We think that the source's API had not run for most of a second. Now a bulk lane whose break of 80 µs has lasted 400 also rests for the first 1.5 ms of every 25, as all others like it do.

## Why the link was taken for slow
We logged every acknowledgement of small-page-storm on 14 cores, in one run. The rate was cut 136 times, and frames were small all the time.
There the emulator shares its cores with 300 vCPUs, and was itself 4 ms late at p99. So the lateness is real, but it is no queue. A kernel whose softirqs wait for a core should look the same.
With three cores for each agent and an emulator that was on time, the rate was never cut, though frames were small for 12% of the time.

| lateness of urgent frames, µs | share | p10 | p50 | p90 |
| --- | --- | --- | --- | --- |
| Both hosts read it by itself | 4% | 70 | 364 | 1,429 |
| The destination read it with later frames | 5% | 444 | 1,908 | 5,875 |
| The source read its acknowledgement with later ones | 90% | 1,068 | 3,544 | 8,338 |

So there are two causes.
- **Stalls.** Two late rounds cut the rate by a quarter or more, and it comes back in small steps. But in a queue no frame overtakes another.
  If one is overtaken by over 600 µs, late rounds are now excused for four times as long, and 25 ms at most. The queue is waited out all the same.
  Lost packets let frames overtake too, so nothing is excused once no frame has been on time for 50 ms.
- **Receipts.** The kernel gives one time for a whole read, which is that of its last byte. A host that is behind so makes all but the last frame look late.
  Such a report may now show that a frame was on time, but not that it was late. Its delay widens the window, and it can show a stall.
  An `Ack` says how far the read went. One of version 8 does not, and is believed as before.

### In the simulator
The family `starved` has slow readers at either end, reads of many frames, and kernels that stall. These are geometric means of 18 seeds, in Gbit.

| | |
| --- | --- |
| As it was | 8.2 |
| Receipts alone. All rows below have them | 7.8 |
| Whole frames always | 6.6 |
| Twice the mean overtaking counts as jitter | 8.5 |
| No cut in a round that has overtaking | 8.6 |
| Excused while the last frame on time is within 2, 4, 8 or 16 usual stalls | 8.4, 9.2, 10.1, 10.6 |
| Excused for 2, **4** or 8 times the last stall | 10.4, **10.6**, 10.8 |
| The same with 4, and without receipts | 10.7 |
| The same with 4, and receipts whose delay widens the window | 11.0 |
| The rate is never cut; nor are lone frames sent | 9.9; 10.8 |
| No feedback at all, which is what the hosts allow | 11.6 |

Over 400 other seeds the finished whole had 11.0, and 10.9 without receipts. So here those gain next to nothing.
Over 30 seeds the mean estimate was 0.48 to 0.96 of the link before, and is 0.93 or more now. In two of them 514 and 517 KiB were ahead of a fault, where 512 is the bound
while no thread is held up. The cause was not traced. The family has the looser bound of `hiccups`.

**What it costs.** The time to find a change, in `FlowTest`'s model, in ms: the median and the worst of nine.

| frames that are 2 ms late | a drop to 9 Gbit: before | now | others' queue of 1 ms: before | now |
| --- | --- | --- | --- | --- |
| none | 13, 14 | 13, 14 | 28, 28 | 28, 28 |
| 1 in 1,000 | 13, 14 | 13, 14 | 28, 29 | 28, 41 |
| 1 in 100 | 14, 17 | 14, 21 | 30, 32 | 28, 31 |
| 1 in 10 | 66, 151 | 89, 164 | 32, 37 | 34, 79 |

So on a link that also loses packets, finding can take up to 50 ms longer.

## On real processes
Single runs on a quiet machine of 32 cores, with TLS, and with the logging above. The second row of each has receipts and the time of writing taken off, and nothing else.
"3 cores" is small-page-storm with that many for each agent. The emulator was over 100 µs late at p99 in all but those, and 4 to 7 ms on 14 cores.

| | total, s | fault p99, ms | faults | slowest, ms | late, s | blackout, ms | lanes dropped | cores | frames small |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14 cores | 14.7 | 28.5 | 106,759 | 91 | 9.5 | 15 | 0 | 3.9/3.1 | 100% |
| | 9.8 | 32.6 | 58,893 | 289 | 5.1 | 5 | 1 | 3.9/3.5 | 100% |
| 3 cores | 9.4 | 207 | 46,495 | 454 | 4.1 | 4 | 33 | 2.3/2.5 | 12% |
| | 8.5 | 215 | 40,372 | 374 | 3.5 | 5 | 30 | 2.1/2.5 | 0 |
| fast-drain | 8.5 | | 0 | | 0.13 | 147 | 7 | 5.6/5.1 | 4% |
| | 8.8 | | 0 | | 0.06 | 87 | 9 | 5.6/5.0 | 0 |
| convoy | 13.7 | 25.4 | 2,186 | 51 | 0.12 | 51 | 47 | 3.1/3.8 | 27% |
| | 11.5 | 31.5 | 303 | 36 | 0.04 | 17 | 33 | 3.2/3.7 | 0 |
| fast-busy-2m | 6.4 | 13.1 | 6,904 | 36 | 0.03 | 3 | 1 | 6.7/6.0 | 15% |
| | 6.3 | 6.3 | 6,971 | 55 | 0.00 | 3 | 0 | 6.8/6.0 | 0 |
| slow-link | 4.4 | 4.4 | 514 | 7 | 0.00 | 2 | 0 | 3.6/2.9 | 49% |
| | 4.4 | 4.2 | 566 | 6 | 0.00 | 3 | 0 | 3.7/2.9 | 49% |

Then the commits themselves, with switches to leave parts out. These are single runs too, on another such machine. All have the new `FixedVector`. Every run was right in every byte.

| | total, s | fault p99, ms | faults | slowest, ms | late, s | blackout, ms | lanes dropped | cores | bulk ahead p99, KiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14 cores, none of it | 14.2 | 29.0 | 100,912 | 68 | 9.0 | 12 | 0 | 3.8/3.1 | 227 |
| All but receipts | **8.1** | 26.7 | 49,557 | 48 | 4.0 | 10 | 0 | 3.7/3.6 | **989** |
| All | **8.4** | 30.2 | 49,256 | 93 | 4.2 | 5 | 0 | 3.7/3.7 | **814** |
| No feedback at all | 8.9 | 33.2 | 52,718 | 77 | 4.8 | 10 | 1 | 3.9/3.9 | 1,382 |
| 3 cores, all but aging | 8.1 | 72 | 44,867 | 222 | 3.3 | 3 | 24 | 2.1/2.5 | 38 |
| All | 8.4 | **248** | 38,794 | 398 | 3.2 | 4 | **0** | 2.3/2.5 | 36 |
| fast-drain, all | **9.6** | 0.9 | 8 | 1 | 0.08 | 105 | **0** | 5.1/4.7 | 50 |
| convoy, all | 11.1 | 3.2 | 232 | 3 | 0.35 | **316** | **2** | 3.3/3.8 | 262 |
| fast-busy-2m, all | 6.1 | 7.5 | 6,647 | 28 | 0.00 | 3 | 0 | 6.7/6.2 | 42 |
| slow-link, none of it | 4.5 | 4.3 | 512 | 7 | 0.00 | 2 | 0 | 3.6/3.0 | 399 |
| All | 4.5 | 4.6 | 522 | 6 | 0.01 | 2 | 0 | 3.4/2.8 | 334 |

- On 14 cores the move is now as fast as with no feedback, and the rate was cut 4 times in place of 114. But **more bulk is ahead of faults than the bound allows**, with the emulator 10 ms late at p99.
- **Receipts gained nothing**, and may do harm: in fast-drain frames were small for 86% of the time, and the rate was taken for 85 Gbit.
- Counting CPU time cut demotions on 14 cores from 544 to 38 or fewer, but by itself saved few lanes on 3 cores. Aging saved those.
- **Sound lanes of the destination were still demoted**, 16 to 62 times where agents have their own cores. We think that this was the p99 of 248 ms and the blackout of 316. The cure is [above](#sound-lanes-were-still-demoted).

With that cure, [the new fault path](fault-storms.md), our own TLS records and large batches, and before the common break of both ends. Single runs:

| | total, s | fault p99, ms | faults | slowest, ms | late, s | blackout, ms | lanes dropped | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 cores | 6.6 | 8.5 | 33,389 | 16 | 0.04 | 3 | 0 | 1.9/2.3 |
| convoy | 9.4 | 66 | 413 | 83 | 0.12 | 72 | **1** | 3.3/3.6 |

And with that break, on another such machine. A star marks a void run. One more of convoy, the machine's first, had not ended after 50 s with its set-up, and was stopped. On the next machine the first run took 30 s longer than the others.

| | total, s | fault p99, ms | faults | slowest, ms | late, s | blackout, ms | lanes dropped | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 cores | 6.6 | 7.5 | 35,330 | 10 | 0.01 | 3 | 0 | 1.9/2.3 |
| 14 cores | 6.1 | 10.8 | 29,990 | 16 | 1.07 | 12 | 0 | 2.6/3.5 |
| fast-drain* | 6.3 | | 0 | | 0.05 | 70 | 0 | 5.5/5.1 |
| convoy | 8.7 | 2.7 | 190 | 3 | 0.01 | 28 | **3** | 3.2/3.7 |
| * | 9.3 | 9.2 | 221 | 11 | 0.57 | **470** | **3** | 3.0/3.5 |
| * | 10.1 | **192** | 202 | 200 | 0.22 | 133 | 0 | 3.4/3.7 |
| * | 9.2 | 2.9 | 201 | 3 | 0.50 | 136 | 0 | 3.3/3.7 |

On a third machine, whose sources needed 1.8 cores in place of 3.2, a slightly later commit dropped no lane in six runs of convoy, and none was void. They took 9.2 to 10.0 s, with 118 to 181 faults,
a p99 of 2.6 to 3.2 ms and once 12.7, a slowest fault of 3 to 15 ms, no late queries, and blackouts of 10 to 14 ms. The destination used 3.0 of its four cores.
That commit may owe this to VMs taking turns on the link, or to the machine.

### The first pass on four cores, told 100 Gbit
A prototype had gone from 42 to 61 Gbit by taking the time of writing a frame off its reported queue. With stalls excused and batches of 1 MiB, that gain is no longer to be had.
These are 6 GiB over bare loopback, in turns, on a quiet EPYC without AVX-512. The four false rates are left out.

| | Gbit | the source's cores | the link was taken for | bytes in whole batches |
| --- | --- | --- | --- | --- |
| As it is, with or without [staffing](staffing.md) | 38.6, 38.7, 39.5, 41.5, 44.9 | 4.0 | 100 | 97 to 100% |
| The time of writing taken off | 32.0, 39.2 | 3.6, 4.0 | 100 | 100% |
| No feedback at all | 36.0, 37.5 | 3.5, 3.9 | 100 | 100% |
| Nor any window | 30.3, 41.3 | 2.8, 4.0 | 100 | 100% |

So the cores are the limit, and the control is not. We did not measure which of the two changes did it. Taking the time off would now hide a real queue of 0.6 ms.

With the common break, eight runs on the other machine had 31.5 to 36.0 Gbit, and no false rate. The source used 3.8 cores, so **the break costs at least 5%** where cores are full. The two were not run in turn.

## Wrong guesses
- **That slow readers alone would show it in the simulator.** They did not, even with one time for each read: a round always has a frame that was last in its read.
  Nor did short stalls, after which frames come in a clump that proves the link fast. It took stalls of milliseconds that follow each other for 40 ms.
- **That a report which is not believed can simply be left out.** The window then stayed at the bare round trip, and `FlowTest` got 10 Gbit of 25.
  And such reports were the only sign of most stalls: seed 900245 took the link for 14.7 Gbit.
- **That small frames were the harm.** Whole ones at a rate that had been cut were worse, in the simulator.
- **That the time of writing a frame can be taken off its queue**, as the prototype did. A prompt reader is told of the first bytes, which that time has not delayed, so it hides a real queue.
  With it and receipts, slow-link had 530 KiB ahead at p99, against 325. On fast-busy-2m it gave 6.2 s against 6.4. Those are single runs.

## What is left
- **convoy still dropped lanes where the destination was full**, in three of five runs, though at most 3 in place of 47. The cause was not traced. In one run, sources heard nothing on two bulk lanes, 206 ms apart. Aging helps only a thread that is runnable.
  We suspect a lock that a starved ordinary thread holds: that of `Notes`, or of the address space when a lane grows a buffer. The six runs on the third machine logged the kernel stack of each overdue lane.
  The commonest were all of sources' lanes asleep in `ppoll`, presumably until their first answer. That has to be repeated where lanes are dropped.
- Chaos has no kind for starved cores, nor for 100 Gbit. The simulator has no priorities, so it cannot show a dropped lane.
- The excuse for a bulk lane that catches up, and the common break, have no test of their own.
- Let every family and scenario of the simulator read many frames at a time. With that on, the seven families that aim at the link and at mishaps passed 5,840 fresh seeds.

## After cuts among stalls were made short-lived
These are single runs of a798030d, which has [that cure](../bugs/transfer/starved-source-underrates-the-link.md), with TLS. The first two had their cores to themselves on a busy machine, and are void for timing.

| | Gbit while moving | cores | taken for slow | lanes reconnected | `explain` says "short of cores" |
| --- | --- | --- | --- | --- | --- |
| fast-move with 4 GiB, two cores for each agent | 22.6 | 1.9/1.6 | 0.02 s of 1.7 | 0 | yes |
| fast-drain with 512 MiB each, two cores | 10.7 | 1.8/1.8 | never | 0 | for 8 of 10 VMs |
| small-page-storm with 3 GiB, all on six cores that other work also filled | 0.4 | 0.3/0.5 | 1.4 s of 72, and for contended 62 s | 0 | no |

So an agent with a few cores of its own fills them, and says so. The third run does not tell the agent from the lab: the emulator was starved too, and up to 423 ms late, so that path really held frames up.
Two more attempts, at fast-drain on six shared cores, were stopped by their time limits before they ended.
Two episodes of `./dev chaos --fast` from seed 7100, with 12 moves, kept every promise.

`Capacity` still counts the time from a frame's turn to its first write as queue. If a starved source is ever shown to need more, have the lane report when it wrote.

## The code
[short-of-cores.patch](short-of-cores.patch) has the receipts. It was written on an earlier form of the commit "Take no stalling host for a slow link", before the new fault path.

## Without the emulator
We tried again to have an agent take its own delays for a slow link, on bare loopback at a nominal 25 Gbit, with 1 GiB in pure postcopy. One agent had one or two cores, which three or four busy loops on each shared, with and without real-time priority.
In eight single runs, of which four starved the source and two had small pages, `explain` never said that the link was taken for slow or contended. The moves took 0.5 to 3.3 s. So nothing was changed.
One report of a free link that was taken for contended [had another cause](../bugs/transfer/slow-link-taken-for-contended.md).
