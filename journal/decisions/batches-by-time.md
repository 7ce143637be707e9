# A batch is bounded by its time on the link

> **Partly replaced.** While no VM on the link can fault, a batch of precopy may now be [longer than this bound](long-frames-in-precopy.md).

**Problem.** A batch had at most 64 doubtful blocks. It costs a turn on the link, system calls, wake-ups and an acknowledgement, however few bytes it has.
At 100 Gbit that was one every 21 µs. A batch of row updates had about 20 KB, and 752 GiB of zeros took three million batches.

**Choice.** What is bounded is the payload: a chunk for each 25 Gbit of the measured rate, up to four. Twice that may be ahead of a fault.
How many blocks fill it is guessed from the batch before: up to 256 that travel, and 1,024 in all. A batch without data is one frame.

How large a batch is becomes known only once it has been read, and the guess is wrong wherever zeros or patches give way to new data.

| option for a wrong guess | |
| --- | --- |
| Send it anyway, as the prototype could | Up to 1 MiB goes at once at 25 Gbit, which breaks the bound |
| Put the whole batch back | Reading it has replaced its fingerprints, so even its small patches then go whole |
| Send it in parts | A lane would hold several flights, each of which a fault may take back |
| Stop reading before a piece that might not fit, and hand back the rest | Chosen. What is unread keeps its fingerprints |

Only the last was built. Batches do not grow while a fault waits, since a large one holds both hosts' locks for longer. On a slow link they grow only to 63 µs of it.
A page of 1 GiB goes in batches as large as bulk's. One of 2 MiB does not, since it would then be shared among two lanes and not eight.
A peer of version 8 gets 64 blocks and a frame for each chunk.

## In the simulator
- **The bound** is checked by the link's present rate, in every family. The family `fast` fills links of 50 and 100 Gbit, and 599 of its 600 seeds pass. [The last is an older bug](../bugs/transfer/several-sources-on-a-slowed-link.md), which keeps that family out of the tree.
- **At 25 Gbit,** with growth on and off, five scenarios were within 1% in total time and p99. The blackout of `small-updates` went from 6.0 to 6.6 ms, and was 6.2 without growth in the pause.
  We kept that growth, since precopy foretells the pause by its own speed.
- **At 100 Gbit,** the p99 of `fast-busy-2m` went from 1.11 to 1.25 and 1.31 ms, as more bulk is ahead.

## A clash with the check for held-up lanes
That check was written for batches of one chunk, whose send comes after its last look at the clock. In a batch of four, each chunk's send passed for a hold-up, and booked the whole batch again.
Simulated, `fast-busy-2m` took 1.47 s for 0.67, and `fast-1g` 0.70 for 0.45. Each change had passed its own tests, and only the table of figures showed it.
A chunk's last slice now has a usual time of its own, and they take 0.68 and 0.45 s.

## On real processes
There is one run each of `fast-busy-2m`, on a quiet machine with VAES, before that check came. It showed no gain.

| | Gbit | faults | p99; slowest, ms | blackout ms | total s | CPU s | bulk ahead at p99, KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old batches, three reads | 47 | 4,849 | 4.85; 9.2 | 3 | 4.4 | 28.6/26.8 | 65 |
| new batches, [one read](one-read.md) | 46 | 4,936 | 7.69; 9.1 | 3 | 4.5 | 27.8/27.0 | 69 |

The link's queue was all but empty, and both agents used over seven of their eight cores. Our guess is that the rate was never settled, so that batches stayed small. No profile was taken.
The rates of the first pass and of patches on four cores have yet to be measured.
