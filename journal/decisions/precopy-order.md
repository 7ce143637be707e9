# The order of precopy

**Problem.** Passes went through memory in address order, and learnt that memory is always rewritten only by sending it
twice. A writer that cycles through memory faster than the link left nearly three times the bytes that it must. A
database's log on 1 GiB pages was left for postcopy, where its writer waited for whole pages.

**Options.** Learn where the guest writes from the dirty log, from fingerprints, or by sampling its memory. Then send
what a writer has just passed through the ordinary sweep, or out of turn. Only sampling was built: the log makes the
writer trap and is off in the first pass, and fingerprints exist only for what has been sent.

**Choice.** Sample. A thread reads 128 bytes of each chunk over and over. Memory with scattered writes goes last in the
first pass, and memory that is rewritten whole is set aside. At the end, for one *lap* of its writer, each stretch is put
back as the writer leaves it, and ordinary passes send it. This replaced the trial pass, the bits that marked rewritten
chunks, and the sample of fingerprints before each collection.

A lap [now levels what it leaves](what-is-left.md), and goes on while a manager's order is awaited.

## Why one lap
A block that a cycling writer has just written stays clean for one period, C. So at most link × C bytes can be clean at
once, and they are if the link carries only such blocks for the last C before the pause. Their order within the lap does
not matter, so passes need no new order, only a new choice of what they take. A second lap gains nothing. The pause
comes before the writer returns, so it meets hardly any of the log's traps.

Ordinary passes catch up with a writer of rate W over S bytes in S / (link − W), and a lap in S / W. So a lap is used
above half the link. A log is still left for read-ahead if sending it would keep the rest from fitting in the pause,
unless it is on 1 GiB pages, others write there too, or it is over a quarter of the VM.

## In the simulator
One seed each. The first four are the scenarios, and the rest are variants of outrun and logged-database-2m. Each cell
has the figure before, and after.

| | sent GB | postcopy s | late s | total s |
| --- | --- | --- | --- | --- |
| outrun (the floor of postcopy is 0.89 s) | 33.8, 20.5 | 2.55, 0.94 | 3.01, 0.93 | 11.1, 6.9 |
| logged-database-1g | 29.1, 24.0 | 0.65, 0.25 | 0.64, 0.26 | 9.8, 8.1 |
| logged-database-2m | 29.1, 22.2 | 0.65, 0.69 | 0, 0 | 9.8, 7.5 |
| database-2m | 29.0, 22.3 | 0.82, 0.82 | 0.27, 0.26 | 9.9, 7.7 |
| outrun without a log | 34.4, 20.5 | 2.76, 1.14 | 3.19, 1.13 | 11.5, 7.6 |
| its loader at 2.5 GB/s | 41.3, 22.4 | 0.06, 0.02 | 0, 0 | 13.7, 8.5 |
| at 8 GB/s | 36.2, 18.5 | 3.34, 2.65 | 4.08, 2.68 | 11.9, 6.2 |
| over half of memory | 29.7, 14.6 | 1.21, 0.51 | 1.39, 0.50 | 10.1, 5.1 |
| flat out over 6 GiB, without a log | 18.9, 7.8 | 1.91, 1.70 | 1.89, 1.69 | 6.3, 2.8 |
| a database that also uses its log's memory | 44.8, 36.3 | **0.39, 0.45** | **0.39, 0.43** | 14.8, 12.0 |
| a database in the first 40% of memory, and no log buffer | 27.4, 24.3 | 0, 0 | 0, 0 | 9.4, 8.4 |

The last row is the gain of sending cold memory first. The sampler learns too slowly to get all of it: a VM of 8 GiB
whose busy quarter lies in front took 13.3 GB before and 12.0 now, and 11.2 with that quarter at the back.

## On a real machine
A 32-core EPYC VM with TLS, before [the link's control](../../docs/architecture.md#the-link) was replaced. The first three rows
are from a quiet host, and the last two from runs in which its cores waited 2, 11 and 45 s for the host's.

| | runs | fault p99, slowest ms | late s | postcopy s | total s |
| --- | --- | --- | --- | --- | --- |
| big-database | 3 | 2.7, 3.1 and **5.4** for both | 0.03 to 0.06 | 0.55 | 25.3 to 25.7 |
| logged-database-2m | 3 | 2.8 to 3.9 for both | 0.03 to 0.10 | 0.72 to 0.74 | 8.2 to 8.3 |
| database-2m | 3 | 9.0 to 9.3, 11 to 16 | 0.78 to 1.04 | 0.95 to 1.03 | 8.6 to 8.8 |
| outrun | 3 | 19 to 20, 23 to 27 | 1.12 to 1.16 | 1.14 to 1.17 | 7.4 to 7.5 |
| logged-database-1g | 6 | 172 to 225, **340 to 458** | **0.48 to 0.81** | 0.34 to 0.46 | 8.7 to 10.3 |

**logged-database-1g met all its limits in one run of six.** On the quietest host it had 340 and 346 ms, and 0.48 and
0.51 s. During the lap its log takes 2.1 of the 2.9 GB/s that the link carried, so about 1 GB of the transactions' writes
is left. In the simulator the log's vCPUs are the late ones: each waits alone for a page, so theirs come last, and then
they have a backlog.

## Short passes
big-database's passes settle at 15 to 25 ms. The pause used to wait for the rest only if the last pass fitted in
`max_blackout`. But when a pass ends, its last blocks have had no time to be written again, so little more than half a
pass is left. With a log the pause now waits if 0.6 of the pass fits. The rest fitted in all three runs, with a blackout
of 34 to 36 ms and a stall under 0.05 s. The run that missed was not traced. The simulator has about 15 faults there, so the p99 is the slowest.

Short passes now overlap: a block counts as clean from when it is taken, so the next pass may scan while the last drains.
**That was not timed by itself, and the link still idles 3 to 6 ms in each pass.** Overlapping, and leaving hot blocks out
of a lap, together took logged-database-1g from 0.30 to 0.26 s of postcopy in the simulator.

## Waiting for another VM
A VM that would need postcopy puts its pause off while another on the link is in postcopy and gets on, for 10 s at most.
A source knows its own, and a destination tells of other sources' in its heartbeat. Two sources that pause within one
heartbeat of each other can still collide. Passes go on meanwhile. In the simulator, with big-database's load:

| | total s | blackout ms | postcopy s | stall s |
| --- | --- | --- | --- | --- |
| eight VMs of 96 GiB, before | 373 to 377 | 12 to 36 | 1.0 to 5.7 | 14.3 in all |
| after | 343 to 355 | 12 to 25 | 1.9 to 3.3 | 1.3 in all |
| 768 GiB with a log, [before](one-driver.md) | 434 | | 4.6 | 4.1 |
| after | 358 | 77 | **8.3** | 1.7 |
| 768 GiB without a log, before | 437 | 7 | 17.0 | 3,431 |
| after | 373 | 7 | 17.7 | 3,435 |

The four VMs that came last still overlapped, presumably having waited out their 10 s. **At 768 GiB postcopy grew**, because all of the log's 24 GiB
is now left for read-ahead, where passes used to send part of it. Queries hardly notice (0.08 s late), but the VM depends on
two hosts for longer. `--max-postcopy` is the cure.

## What lost
Sending the stretches that a lap puts back ahead of the sweep should have left the log's pages nearly whole. In the
simulator postcopy stayed at 0.25 s, and late queries rose from 0.26 to 0.31 s. The commit "Leave a lap's stretches to the
sweep, since sending them first left no less" took it out.

## Wrong guesses
- That the sampler should rest nine times as long as its last round took. With that, a real lap's first long pass took
  120 to 160 ms, and one lap ended without a single pass of its own, for 0.54 s of postcopy. We take it that a round had been
  preempted. It now goes by its quickest round, and rests less in a lap.
- That the last finished pass says what a pause after a lap would cost. It is stale by then, and cost 30 ms of blackout.

## Limits
- A writer that goes downwards, or that leaves the probed bytes as they were, is seen only as scattered writes. It gets
  ordinary passes.
- Memory that vCPUs only read is invisible. A log that queries read can be left for postcopy.
- In a lap with room on the link, passes follow each other without a rest: over a thousand in 5 s.
- A fixed number of passes turns all of this off.

## As built
| the writers | what is set aside |
| --- | --- |
| cycle, slower than the link, through pages of up to 2 MiB that no other vCPU writes, in at most a quarter of the VM, and the link has no room for both them and the rest | Is left for postcopy, and read ahead of |
| otherwise, take under half of the link | Goes back into the passes |
| take more | Is sent in one lap, after the rest. The pause follows, unless the link can keep up with all writers |
