# Small pages, two million rows a second, and the crowd

**Problem.** Three loads still missed their limits on the quiet machine of 32 EPYC cores.

| | had | must |
| --- | --- | --- |
| small-page-storm; untuned/crowded-corner | a p99 of 5.0 to 5.4 ms; 5.5 | under 5 |
| full-size-rows | a blackout of 47 and 49 ms, or else a storm with a p99 of 8.1 | 50 ms; under 5 |
| crowd | 44 to 66 ms | 40 |

**Method.** [A patch](the-last-storms-probe.patch) notes each turn at either lock, each thread's activity and each fault's stages in shared memory, and its script sums them up.
*Quiet* is that machine. *Local* is 22 cores of one like it, whose other ten were overloaded. Every run was right in every byte.

## Small pages
[Shared batches and resting bulk](direct-path.md#small-pages) had been built, and now ship. Quiet, in turn within each round, with the probe:

| the guest's p99, ms | round 1, on a fresh machine | round 2 | others |
| --- | --- | --- | --- |
| small-page-storm without them | 6.69 | 5.19 | 5.08 |
| **with them** | 7.09 | **3.39** | **3.30, 3.81** |
| and 16 pages to a batch, not 8 | 6.48 | 3.13 | |
| **crowded-corner with them** | **3.17** | **3.71** | |
| and bulk rests whenever 8 pages wait | 2.07 | 2.50 | |

Without the probe, three runs that were not void had **3.27, 3.24 and 3.47**. Postcopy took 3.0 to 3.2 s either way, and the link was 86 to 92% busy.

- **Resting bulk for longer only flatters the p99.** crowded-corner then has 28,900 faults for about 10,000, since read-ahead no longer brings the corner, and postcopy takes 3.4 s. It was not taken.
- **In turn with b1b81e6d**, at 2651f590, small-page-storm had 4.20, 3.55 and 3.25 ms against 121 (void), 19.0 and 17.5. crowded-corner had 8.67 (void), **5.35** and 3.17 against 233 (void), 21.8 and 24.9. That miss was not traced.
- In the simulator, what ships doubles crowded-corner's faults and trebles session-store's, whose postcopy lasts 8 ms for 4. No query is late in either. Thirteen other scenarios hardly move.
- **Larger batches** gained too little to tell in two runs.
- **Round 1 misses.** Those were the first moves on a virtual machine that had just booted. Their slow faults all fell into the first burst, which has 6% of the faults, and lay unread for 3 ms.
  We infer that the destination's lanes waited for that machine's own host, to back memory that had never been touched.
  In the first burst each fault needs two new page tables besides its page. crowded-corner, which needs few, was not slower.

**What is left** is the destination's 50 µs of CPU for each small page, on seven lanes, so 140,000 faults a second. By `perf`, locally, a quarter of it wakes the vCPU, which takes an interrupt between cores that is dear in a virtual machine.
A ninth is the lanes' own waking, and a twelfth spins at the lock. Allocating the page, which we had suspected, hardly shows.

## full-size-rows
We set out to make its storm quicker, and that was the wrong end. Forced into one, locally, **the agent served it with a p99 of 3.5 ms, and the guest saw 25.**
Faults on pages that were there already took as long. After a blackout of 62 ms, 300 vCPUs have that much to catch up on, and share 17 cores.
So both misses have one cure: shorter passes, which leave less for the pause, and never so much that the pause gives up on it.

A pass settles at w / (1 − r), where r is the guest's share of what the lanes can do. This guest dirties two million blocks a second, and r was near 0.9. In the last 300 ms before the pause, locally, in single runs:

| | before | cheaper blocks | and a longer spin at the lock | or scans 8 ms ahead, not 4 | **cheaper blocks and pieces** | and both trials |
| --- | --- | --- | --- | --- | --- | --- |
| of eight bulk lanes, so many compare | 4.2 | 3.2 | 3.2 | 3.7 | **2.7** | 2.9 |
| µs for each block | 2.15 | 1.55 | 1.6 | 1.8 | **1.3** | 1.4 |
| lanes that wait for a scan | 1.0 | 1.5 | 1.9 | 1.0 | **2.2** | 2.7 |
| the source's lock is held | 55% | 55% | 60% | 58% | **49%** | 53% |
| threads that wait for it | 1.5 | 1.9 | 1.3 | 2.2 | **1.5** | 0.9 |
| the VMM is collecting | 55% | 56% | 66% | 61% | **65%** | 74% |
| the last pass, ms | 50 | 30 | 21 | 30 | **19** | 24 |
| the blackout, ms | 62 | 50 | 35 | 47 | **35** | 39 |

The bold column ships. Neither trial showed a gain that single runs could tell. Another run before any change had a last pass of 42 ms, and a blackout of 61.

The destination's lanes were a fifth busy, and its lock 8%. Hashing was only 15% of the send lanes' time. Two things were as large:

| share, by `perf` | what | cure |
| --- | --- | --- |
| 10% | Each piece asked all 128 regions whether their mappings were intact | Once for each batch. Its end asks again anyway |
| 16% | Waiting for fingerprints and tags. A batch prefetched 768 lines at once, and the loads still missed. The lines had been written by another core, and were fetched only for reading | Prefetch for writing, three blocks ahead |

Those are the *cheaper blocks*, and were timed only together. Few real VMs have that many regions, so theirs is mostly the second gain.

The lock was next, at 0.45 µs for each piece, and no function had over 8% of that. A piece touches four maps of blocks, whose lines another lane's core had written. *Cheaper pieces* prefetch those,
look up no region where all chunks are whole, and leave the maps of faults and copies alone while they are empty. That leaves 0.35 µs.

**On the quiet machine it still missed** with cheaper blocks alone. Three runs had blackouts of 47, 42 and 51 ms. The first, which was void, and the second ended in storms of 530 and 598 faults, with a p99 of 11.5 and 6.7 ms.
That machine has no AVX-512. The probe did not run there on this load, so we do not know what binds there, and **cheaper pieces were not timed there.**

**What stands in the way now**, locally:
- **In a pass, the one thread that collects and scans.** It waits for the VMM for 65% of the time, and holds or waits for the lock for 25%. Collecting the next part while it scans this one might shorten a pass by a third. That was not built.
- **In the pause, the lock.** Collecting takes 4 to 6 ms. After that the lock is held for about 70% of the time and three threads wait for it, while only two lanes compare.
  It has 1,100 turns of 9 µs, for 200 batches and 128 `CleanRange`s.
- Stopping and starting 300 threads takes 10 to 14 ms more than `explain` sees.

## crowd, which still misses
Quiet, it had a p99 of 45.3 ms, and in two void runs 47.0 and 37.8. The medians were 29.9, 31.9 and 28.7, and the agent's own p99 39.8, 41.9 and 36.1.
At 2651f590, two runs with 1.3 and 4% of steal were worse: medians of 43 and 47 ms, and a p99 of 56 and 59, with the link at 20 to 21 Gbit. Whether the steal or a later change did that is not known.

- **There is nothing to level.** The slowest 2% of faults lacked 86 to 95 blocks, and typical ones 71 to 86. They spent 96% of their time in the source's queue for the link, behind 300 other pages.
  That wait is 300 times the *mean* that a page lacks, however it is spread.
- **The vCPUs take each other's cores**, [in the last 50 ms](../measurements/what-the-guest-sees-beyond-the-agent.md), when all have 0.9 s to catch up on. That adds 2 to 6 ms to the p99.
- **The floor** is 27 to 31 ms, by what the last pass leaves. The p99 followed that pass: 1.71 s gave 37.8, 1.79 gave 45.3, and 1.95 gave 47.0.

The only lever is to leave fewer bytes. More passes do, in the simulator:

| passes | p99, ms | late, s | postcopy, s | total, s |
| --- | --- | --- | --- | --- |
| **4, as precopy chooses** | 30.4 | 0.72 | 0.74 | 12.4 |
| 6 | 26.2 | 0.60 | 0.62 | 14.7 |
| 8 | 23.8 | 0.57 | 0.58 | 16.9 |

Six would probably bring the real p99 to about 39 ms, but a move would take a fifth longer, and the p99 is not to be bought with total time. [A patch](the-last-storms-more-passes.patch) goes on while a long pass shrinks by an eighth.
It chooses six passes here, for 25.0 ms and 14.7 s, and was played on no other scenario.
What would not cost time is to know the hottest 4% of records and never send them. That takes collecting the log several times during the first pass, at the guest's expense, and was not built.

## The dry run's p99
It is the floor's formula, on the bytes that the dry run expects a page to lack. On a machine at a load of 300 it foretold 238 ms for a small crowd, where the wire needs 49.
We first blamed its timing of the hash, and changed that to CPU time, to no avail. The cause is the round trip, which it takes from its own question to the destination, on ordinary threads: 189 ms there. That stays.
Without that round trip, the same runs give 49 ms for crowd and 8 for database-2m, on 4 GiB each, where agents have had 36 to 42 and guests 5.5 to 6 at their full sizes. It was not checked on a quiet machine.

## Under QEMU, no storm yet
thin-storm with 56 vCPUs that fault, and four writers, was to leave a storm under QEMU 10. It did not. Quiet, at 2651f590:

| | faults | p99, ms | pause, ms | late, s | total, s |
| --- | --- | --- | --- | --- | --- |
| pageferry under QEMU | 2, 18, 1 | 0.6, 1.3, 0.6 | 41, 35, 52 | 0.03 | 7 |
| pageferry under the stand-in | about 2,800 | 2.30, 2.63, 2.39 | | | |
| QEMU's own postcopy, once | 8,162 | 1,656 | 79 | 144 | 287 |

We infer that what the first pass leaves now crosses while QEMU prepares and makes its pause. So a p99 over 1,000 faults under QEMU is not shown. Try writers that are three times as fast.
