# Pacing with many VMs, many hosts and late threads

Four things were wrong with [the first pacer](bounding-bulk.md). The simulator was taught to show three
of them (`--family hiccups`, `latecomers` and `sources`). Real runs had 16 cores of a shared machine,
on whose other cores builds ran, and the link emulator was often 5 ms late or more. They are single runs.

## One window for the host
Each migration had a window of its own, so a hiccup piled up one for each. The window also followed
the latest acknowledgements, so one hiccup widened it for the next.

| simulated hiccups, 100 seeds | most bulk ahead, KiB: median run | worst run | link busy, worst run |
| --- | --- | --- | --- |
| before | 5641 | 14343 | 78% |
| one window | 2564 | 9487 | 48% |
| **that follows the common lateness, not the worst** (with the rest below) | 2051 | 2307 | 86% |

Frames that are stuck must not hold the window, but a frame that is merely overdue may be in the queue.
So it counts until a later one has overtaken it. Counting urgent frames too showed no clear gain: 395,
522 and 457 KiB at p99 on short-busy, against 509, 424 and 554. A lead of 60 µs in place of 82 gave
399, 416 and 418 with the link as busy. It is now 70, since 40 once cost a slower machine 6%.

| real runs, before and after | fault p99, ms | link busy | bulk ahead p99, KiB | most |
| --- | --- | --- | --- | --- |
| busy-2m | 4.78, 2.99 | 97.4, 98.9 | 487, 413 | 4483, 1392 |
| shared-link | 2.34, **5.66** | 95.3, 98.2 | 786, 420 | 2236, 2191 |
| slow-link | 3.08, 2.80 | 94.8, 96.4 | 511, 378 | 3427, 3004 |
| stuck-bulk | 2.30, 2.02 | 76.6, 76.5 | 344, 345 | 557, 507 |
| storm-2m | 191, 193 | 98.3, 98.9 | 384, 357 | 577, 364 |

The emulator was 6.6 ms late in that run of shared-link. Four runs on the way there had 4.43, 4.73, 2.14
and 2.74 ms, and two later ones 2.11 and 2.15. Other changes to the agent came between before and after. The machine had too few 1 GiB
pages to repeat noisy-neighbours.

## A queue that hides in the path
A migration that only ever saw its path through a queue takes that queue for delay. But the pace is
0.2% under the link's, so its least delay keeps falling. When that has fallen by 25 µs, the host's bulk
now pauses for a round trip, which is more than any hidden queue.

Seed 95426 soon passed with or without this, as other changes had moved its timing. So `latecomers` aims at
the case: 39 of 2,000 seeds failed without the pause, and 1 of 10,000 with it. In that one a queue of
about one frame stayed hidden. The doubter now goes first after the pause, and all 10,000 pass.

## After a slow spell
The pace rose only as frames were sent, and held back faults too. Now the first MiB of a fault goes as if
the link were whole. Bytes that were sent after one instant and acknowledged by another prove a rate,
which no late thread can exaggerate, and the pace jumps to that. One chunk is left out, for a shaper's
burst. The simulator again holds a recovered link to 85% of its full rate after 50 ms.

A wrong turn: believing that an early acknowledgement empties the queue let a fast link run above
`link.rate`. Unit tests caught it, and the nominal rate is now a limit of its own.

## Several sources
| simulated, 100 seeds | link busy: median run | worst | most bulk ahead, KiB: median run |
| --- | --- | --- | --- |
| before | 82% | 45% | 2816 |
| each waits out a queue on a schedule of the whole link | 97% | 86% | 3223 |
| **and faults are announced at once** | 99% | 95% | 503 |

- News of a fault used to ride on acknowledgements, so a source that had paused was deaf. An `Ack` of no
  frame now brings it. Grants for each frame were not built.
- Frames behind another host's faults were thought stuck and sent again, which lengthened the queue.
- With storms on two hosts, 23 of 200 seeds still failed. Faults had been booked at a rate that the
  sharing itself had lowered, and bulk resumed into a queue that it knew nothing of. After a pause of
  3 ms, frames now go one at a time until one meets no queue.

three-sources went from 81.7% busy to 98.1 and 97.5%, with 342 and 333 KiB of bulk ahead at p99 and a fault
p99 of 3.2 and 2.8 ms. Those runs were before the last of these changes. Two after it, with the emulator 16
and 35 ms late, were 96.0 and 96.7% busy with 324 and 338 KiB ahead, and **missed with a p99 of 7.0 and 7.4 ms**.

Earlier runs had single stalls of 30 ms and more. The one that was traced was at the destination, while
it allocated another VM's memory. Our guess is the lock on the agent's address space, so memory is now
faulted in a page at a time. The slowest fault beside a VM that is being prepared was 44 and 6 ms before,
and 5 and 7 ms after, which is too few runs to be sure.

Hosts still share evenly when one cannot use its share, and know nothing of each other for the first
round trip or two. The simulator's checks begin 50 ms after a host has joined.

## Late threads
Frames were dated when a thread read them. They now have the kernel's stamp, and a slower rate is believed
only if no stretch of six frames was faster. This is 2 GiB copied twice, with 18 spinning processes on the
agents' 12 cores and no realtime priority:

| | total, s | bulk ahead p99, KiB |
| --- | --- | --- |
| before | 4.1 | 242 |
| without the stamps | 3.2 | 314 |
| **with them** | 2.2 | 354 |
| no pacing at all | 1.6 | 18514 |

A window that followed all lateness, the queue's included, fed on its own queue: 6691 KiB at p99 with the
emulator on the crowded cores too. It now follows only what comes after the link. A sender that wakes
late still loses its turn, since making up for it would break the bound.

## Two more, from more seeds
Thousands of seeds of the new families found what hundreds had not.
- **`latecomers` broke the bound in 5 of 33,000.** The hidden queue stood so still that the path never
  seemed to get shorter, and no doubt arose. A migration that first measures its path on a link in
  use now checks it twice, 15 ms apart, whatever it has seen.
- **`hiccups` left the link under 85% busy in 2 of 3,000**, both with four sources. After a stall, a
  source took what the link had carried *of its own bytes* for the link's rate, and then took a quarter
  of that as its share. Rivals' bytes now count. The worst of those 3,000 seeds is then 93.2% busy. My
  first guess was the scouting after a pause; every change to that seemed to cure it, by chance.

The same seeds pass now. A fuzzer also found that a pause of bulk could outlive the migration that had asked for it.
