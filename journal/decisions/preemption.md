# What preemption buys

**Problem.** In postcopy, a page that a vCPU waits for has to cross a link that is full of background pages (*bulk*).
Letting it overtake takes two channels and a scheduler, which are much of this project's complexity. Are they worth it?

**Options.** One channel, sent as fast as it will go, on which a fault only picks the next page. Or a second channel for
faults, with or without a bound on how much bulk may be queued on the link.

**Choice.** Two channels, with bulk bounded. The fault p99 is about a quarter of what one channel gives.

## Measurements (`bound`, `preempt`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

Each cell has two runs of short-busy, on fresh seeds. The first three columns are fault times.

| design | p50 ms | p99 ms | slowest ms | stall s | postcopy s | busy % | bulk ahead, p99 KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **two channels, bulk bounded** | 1.84, 1.70 | 3.34, 2.80 | 4.01, 3.52 | 1.74, 1.65 | 2.88, 2.80 | 95.7, 98.2 | 394, 327 |
| two channels, bulk unbounded | 14.95, 16.31 | 24.28, 37.39 | 26.38, 42.22 | 13.31, 14.76 | 2.76, 2.76 | 99.9, 99.8 | 20226, 20498 |
| one channel, unbounded | 9.12, 9.10 | 12.44, 11.06 | 13.69, 14.33 | 7.38, 7.85 | 2.80, 2.76 | 98.1, 99.8 | 20600, 20554 |

The cores used at the source and the destination were, row by row: 3.8/3.3 and 3.3/3.0; 3.3/3.0 and 2.7/2.5; 3.4/3.1 and
2.4/2.3. The unbounded rows depend on the depth of the link's queue, which held about 20 MiB, or 6.7 ms. One channel
with bounded bulk was not measured.

Against one channel, the chosen design has a fifth of the median, and about a quarter of the p99 and of the stall.
Postcopy takes 1 to 3% longer, and each side uses 0.2 to 0.9 more cores.

## What did not hold
One might expect that a channel of its own helps a fault even when bulk is not bounded. It was worse than one channel,
with two to three times the p99. Both wait in the same full queue; we did not find out what adds the rest. The gain
comes from keeping that queue short: see [bounding-bulk.md](../replaced/bounding-bulk.md).
