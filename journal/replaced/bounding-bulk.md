# Bounding bulk: pacing, credit, or both

**Problem.** Pages that vCPUs wait for (*urgent* frames) and background pages (*bulk*) share one queue on the link, so a
fault waits for all the bulk that is in that queue. We promise at most 512 KiB. Yet the link must stay busy, even when
it is slower than its configured rate.

**Options.** No bound; pacing at the configured rate; a fixed window of unacknowledged bytes; or pacing that the
receiver corrects, together with a window.

**Choice.** The last. It had the lowest fault p99 in every round.

> **Partly replaced.** The window became one for the whole host, and several sources came to share a link in another
> way. See [pacing-in-noise](pacing-in-noise.md).

> **Replaced.** The control that this led to has given way to [grants](../decisions/grants.md).

## The options (`bound`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

- `none`: send whatever the sockets take.
- `pacing`: send at the configured rate, and assume that the link carries it.
- `credit`: keep unacknowledged bytes under a fixed sum, which is 500 µs of the link plus the bound.
- `both`: pace, correct the pace from the arrival times that the receiver reports, and keep to a window of one round
  trip.

Each cell has two runs, on fresh seeds. Times are of faults, and *bulk ahead* is the bulk that a fault found queued. In
short-busy's first runs the link emulator was itself up to 5.1 ms late, and in the second runs up to 0.9 ms.

| short-busy | p50 ms | p99 ms | slowest ms | busy % | bulk ahead, p99 KiB | most KiB |
| --- | --- | --- | --- | --- | --- | --- |
| **both** | 1.84, 1.70 | 3.34, 2.80 | 4.01, 3.52 | 95.7, 98.2 | 394, 327 | 1120, 384 |
| pacing | 2.08, 1.72 | 4.81, 3.05 | 6.89, 14.52 | 96.0, 98.7 | 1452, 748 | 2593, 1284 |
| credit | 1.83, 1.71 | 3.69, 3.30 | 4.55, 5.03 | 67.5, 72.0 | 151, 228 | 518, 505 |
| none | 14.95, 16.31 | 24.28, 37.39 | 26.38, 42.22 | 99.9, 99.8 | 20226, 20498 | 20483, 20557 |

In slow-link, the link silently drops to 9 Gbit for two seconds.

| slow-link | p50 ms | p99 ms | slowest ms | busy % | bulk ahead, p99 KiB | most KiB |
| --- | --- | --- | --- | --- | --- | --- |
| **both** | 2.74, 2.66 | 3.18, 3.25 | 4.48, 13.60 | 93.2, 91.2 | 389, 534 | 707, 1217 |
| pacing | 9.22, 9.12 | 27.30, 28.37 | 29.63, 72.98 | 99.8, 99.7 | 20653, 20471 | 20865, 21223 |
| credit | 3.43, 3.41 | 3.83, 3.87 | 3.91, 5.47 | 80.8, 81.8 | 931, 951 | 984, 1027 |

## Why both
Pacing alone is nearly as good until the rate is wrong, and then it bounds nothing. Credit alone was steadier in its
worst case, but one fixed sum was too little for the fast link, which stood 30% idle, and too much for the slow one. No
other sum was tried. Even `both` was just over 512 KiB at p99 in one run of slow-link.

## How far ahead to send
A frame is sent a little before the link will be free, so that the link does not idle. That margin is the *lead*. These
are four runs of short-busy each, at commit 69e7fe5.

| lead | p50 ms | p99 ms | busy % |
| --- | --- | --- | --- |
| **bulk 100 µs, urgent 500 µs** | 1.81, 1.76, 1.76, 1.77 | 4.31, 3.10, 3.19, 2.97 | 96.2, 98.0, 97.9, 97.5 |
| bulk 40 µs | 1.76, 1.78, 1.75, 1.73 | 3.37, 3.19, 3.06, 3.15 | 91.2, 90.6, 91.0, 92.2 |
| urgent 200 µs | 1.77, 2.05, 1.84, 1.78 | 3.10, 5.34, 5.33, 3.00 | 97.4, 92.1, 90.4, 97.8 |

Shorter leads idle the link and do not speed up faults. The slowest fault of lone-fault-1g took 345.83 ms with an urgent
lead of 500 µs, and 345.30 ms with 1500 µs, which is used when only one VM faults.

## Several sources
When several hosts send to one, each sees only its own bulk. So the destination now divides its link among them
(`Intake`). One run of three-sources each:

| | p99 ms | busy % | most bulk ahead, KiB |
| --- | --- | --- | --- |
| before (69e7fe5) | 5.78 | 90.8 | 3697 |
| **after** | 3.29, 2.67 and 3.03 for the three VMs | 89.6 | 1299 (276 at p99) |

That run just missed the 90% of the link that the file asks for.

We then tried to win back the idle tenth (89b706a). A source no longer lowered its rate for a queue that it shared with
others, and the configured rate was divided among them. The link was 96% busy, but it had a standing queue: 2646 and
3973 KiB of bulk ahead at p99, and a fault p99 of 149 and 7.1 ms. A source counts only its own bytes, so it cannot drain
a queue by pausing while the others go on filling it. The change was undone in 883b0cb.
[A later design](pacing-in-noise.md#several-sources) fills the link.

## Wrong guesses
These were seen on a noisy machine, or in the simulator.
- That pacing with feedback needs no window. Feedback is too late when the path stops for a moment: the most bulk ahead
  was 1.8 to 12.8 MiB, and 0.4 to 2.2 MiB with a window of one round trip.
- That a late frame means a slow link. The first pacer cut its rate by 3% for each late frame, so a single stall brought
  it to a crawl. It now measures what the link carried.
- That a frame 1 ms overdue is stuck. On a loaded 0.2 Gbit link, retransmitting such frames sent 3.4 to 6.2 times a VM's
  size where 3 would do. `RetransmitTimer` now learns how long to wait.
- That the quickest frame shows the delay of the empty path. The simulator found that a migration which began while a
  queue stood took that queue for part of the path, and never noticed it. That is why `Hello`, a connection's first
  frame, is timed too.
