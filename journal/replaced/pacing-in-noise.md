# Pacing with many VMs, many hosts and late threads

**Problem.** [The first pacer](bounding-bulk.md) kept the link's queue short for one VM on a quiet machine. It failed in
four cases: a brief stall while several VMs were moving, a migration that began while a queue stood or the link was
slow, several hosts sending to one, and threads that the operating system ran late.

**Options.** Correct the sender's pacing for each case, or have the receiver grant each frame. Grants were not built.

**Choice.** We corrected the pacing. All of a host's migrations share one window. Bulk pauses for a round trip when the
path's delay is in doubt. The destination tells every source of each fault at once. Arrival times come from the kernel.

> **Partly replaced.** The rule for resuming after another host's faults gave way to
> [faults-still-due](faults-still-due.md).

The simulator was taught to show three of the cases: `--family hiccups` has brief stalls, `latecomers` has migrations
that begin behind a queue, and `sources` has several hosts. Real runs had 16 cores of a shared machine, on whose other
cores builds ran, and the link emulator was often 5 ms late or more. They are single runs.

> **Replaced.** The control that this led to has given way to [grants](../decisions/grants.md).

## One window for the host
Each migration had a window of its own, so a stall of the link piled up one window for each migration. The window's size
also followed the latest acknowledgements, so one stall widened it for the next.

| simulated hiccups, 100 seeds | most bulk ahead, KiB: median run | worst run | link busy, worst run |
| --- | --- | --- | --- |
| before | 5641 | 14343 | 78% |
| one window | 2564 | 9487 | 48% |
| **one window, sized by the usual delay of acknowledgements and not the worst** (with the other changes below) | 2051 | 2307 | 86% |

A frame on a stuck connection must not use up the window, but a frame that is merely overdue may still be in the queue.
So a frame counts until one that was sent later has been delivered. Counting urgent frames too showed no clear gain:
395, 522 and 457 KiB of bulk ahead at p99 on short-busy, against 509, 424 and 554.

Bulk is sent a little before the link is free. With that lead at 60 µs in place of 82, the figures were 399, 416 and
418, and the link was as busy. It is now 70, since 40 once cost a slower machine 6% of its link.

| real runs, before and after | fault p99, ms | link busy | bulk ahead p99, KiB | most |
| --- | --- | --- | --- | --- |
| busy-2m | 4.78, 2.99 | 97.4, 98.9 | 487, 413 | 4483, 1392 |
| shared-link | 2.34, **5.66** | 95.3, 98.2 | 786, 420 | 2236, 2191 |
| slow-link | 3.08, 2.80 | 94.8, 96.4 | 511, 378 | 3427, 3004 |
| stuck-bulk | 2.30, 2.02 | 76.6, 76.5 | 344, 345 | 557, 507 |
| storm-2m | 191, 193 | 98.3, 98.9 | 384, 357 | 577, 364 |

The emulator was 6.6 ms late in that run of shared-link. Four runs of intermediate versions had 4.43, 4.73, 2.14 and
2.74 ms, and two later ones 2.11 and 2.15. Other changes to the agent came between before and after. The machine had too
few 1 GiB pages to repeat noisy-neighbours.

## A queue that is taken for part of the path
A migration that has only ever measured its path through a queue takes that queue for the path's own delay. But we send
0.2% under the link's rate, so the queue slowly drains and the least delay that the migration has seen keeps falling.
Once it has fallen by 25 µs, all of the host's bulk now pauses for a round trip, which is long enough to empty any
hidden queue.

[An audit](../measurements/audit.md) had found this with the simulator's seed 95426. That seed soon passed with or without the pause, as
other changes had moved its timing. So `latecomers` aims at the case: 39 of 2,000 seeds failed without the pause, and 1
of 10,000 with it. In that one a queue of about one frame stayed hidden. The migration that asked for the pause now
sends first after it, and so sees the empty path. All 10,000 pass.

## When a slow link recovers
The pacer's rate rose only as frames were sent, and it held back faults too. Now the first MiB of a fault is sent at the
configured rate. Bytes that were sent after one instant and acknowledged by another prove a lower bound on the link's
rate, which no late thread can exaggerate, and the pacer jumps to that. One chunk is left out of the count, since a
traffic shaper lets a short burst through. The simulator again requires a recovered link to run at 85% of its full rate
after 50 ms.

A wrong turn: we took an early acknowledgement to mean that the queue was empty, which let a fast link run above
`link.rate`. Unit tests caught it, and the configured rate is now a limit of its own.

## Several sources
Each source now keeps a schedule of the whole link, in which its own frames take turns with those of the others. When
its frames meet a queue, it delays the schedule by as much. The destination announces each fault, and every source
reserves that page's wire time.

| simulated, 100 seeds | link busy: median run | worst | most bulk ahead, KiB: median run |
| --- | --- | --- | --- |
| before | 82% | 45% | 2816 |
| each keeps a schedule of the whole link, and delays it for a queue | 97% | 86% | 3223 |
| **and faults are announced at once** | 99% | 95% | 503 |

- Faults used to be announced in the acknowledgements of data, so a source that had paused heard of none. The
  destination now sends an `Ack` that acknowledges nothing, just to announce one. Grants for each frame were not built.
- Frames behind another host's faults were thought stuck and sent again, which lengthened the queue.
- With storms of faults on two hosts, 23 of 200 seeds still failed. The faults' wire time had been reckoned at a rate
  that the sharing itself had lowered, and bulk resumed into a queue that it knew nothing of. So after a pause of 3 ms,
  bulk sent single probing frames until one met no queue.

three-sources went from 81.7% busy to 98.1 and 97.5%, with 342 and 333 KiB of bulk ahead at p99 and a fault p99 of 3.2
and 2.8 ms. Those runs were before the last of these changes. Two after it, with the emulator 16 and 35 ms late, were
96.0 and 96.7% busy with 324 and 338 KiB ahead, and **missed with a p99 of 7.0 and 7.4 ms**.

Earlier runs had single stalls of 30 ms and more. The one that was traced was at the destination, while it allocated
another VM's memory. Our guess is the lock on the agent's address space, so memory is now faulted in a page at a time.
The slowest fault beside a VM that is being prepared was 44 and 6 ms before, and 5 and 7 ms after, which is too few runs
to be sure.

Hosts still share evenly when one cannot use its share, and know nothing of each other for the first round trip or two.
The simulator's checks begin 50 ms after a host has joined.

## Late threads
A frame's arrival time used to be the moment when a thread read it, so a late thread looked like a slow link. It is now
the kernel's receive timestamp. And the pacer believes a slower rate only if no six frames in a row crossed faster. This
is 2 GiB copied twice, with 18 spinning processes on the agents' 12 cores and no realtime priority:

| | total, s | bulk ahead p99, KiB |
| --- | --- | --- |
| before | 4.1 | 242 |
| without the kernel's timestamps | 3.2 | 314 |
| **with them** | 2.2 | 354 |
| no pacing at all | 1.6 | 18514 |

A window that grew with every delay, time in the queue included, made the queue longer and so grew further: 6691 KiB at
p99, with the emulator on the crowded cores too. It now grows only with delay that arises after a frame has left the
link. A sender that wakes late still loses its turn, since making up for it would break the bound.

## Two more failures, from more seeds
Thousands of seeds of the new families found what hundreds had not.
- **`latecomers` broke the bound in 5 of 33,000.** The hidden queue was so steady that the least delay never fell, so
  bulk never paused. A migration that first measures its path while the link is in use now pauses to check it twice,
  15 ms apart, whatever it has seen.
- **`hiccups` left the link under 85% busy in 2 of 3,000**, both with four sources. After a stall, a source took what
  the link had carried *of its own bytes* for the link's rate, and then took a quarter of that as its share. The other
  sources' bytes now count. The worst of those 3,000 seeds is then 93.2% busy. My first guess was the single probing
  frames after a pause. Every change to them seemed to cure it, by chance.

The same seeds pass now. A fuzzer also found that a pause of bulk could outlive the migration that had asked for it.
