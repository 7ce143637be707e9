# Chunk size

> **Partly replaced.** A chunk is still 256 KiB, but on a fast link [a frame carries several](batches-by-time.md).

**Problem.** A frame cannot be interrupted, so a fault may have to wait for one frame of background data (*bulk*). Small
frames shorten that wait, but each costs a turn in the scheduler, system calls and an acknowledgement.

**Options.** Frames that carry at most 64, 128 or 256 KiB. That unit is a *chunk*.

**Choice.** 256 KiB. It had the best fault p99 in both rounds and used the fewest cores, and its 64 blocks of 4 KiB fit
one 64-bit mask.

## Measurements (`chunk_blocks`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

Two runs of short-busy each, on fresh seeds. In the first runs the link emulator was itself 1.9 to 3.4 ms late at worst,
and in the second runs 0.5 to 0.9 ms.

| frame | p50 ms | p99 ms | slowest ms | busy % | bulk ahead, p99/most KiB | cores, source/destination |
| --- | --- | --- | --- | --- | --- | --- |
| **256 KiB** | 1.84, 1.70 | 3.34, 2.80 | 4.01, 3.52 | 95.7, 98.2 | 394/1120, 327/384 | 3.8/3.3, 3.3/3.0 |
| 128 KiB | 2.06, 1.73 | 5.36, 3.08 | 15.27, 3.35 | 91.4, 98.4 | 533/1805, 463/1281 | 4.2/3.7, 3.7/3.2 |
| 64 KiB | 1.77, 1.67 | 5.53, 2.95 | 8.19, 3.78 | 94.9, 97.4 | 357/515, 388/755 | 4.9/4.0, 4.5/3.6 |

Larger frames were not built: 512 KiB with its framing is already over the bound on bulk.

64 KiB took 0.03 to 0.07 ms off the median, for over a core more at the source. Bulk frames do shrink on a slow or
shared link, where each holds the queue for longer.

## What did not hold
One might expect that smaller frames would put less bulk ahead of a fault, and so shorten the tail. Neither happened. At
25 Gbit a whole chunk takes 84 µs, which is little beside a page's 671 µs and the path's 400 µs.
