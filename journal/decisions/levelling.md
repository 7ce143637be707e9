# Levelling: should bulk send a part of every page first?

**Problem.** The fault p99 of busy-2m, our main benchmark, comes mostly from faults that queue behind each other, each
for a whole 2 MiB.

**Options.** Background transfer (*bulk*) can finish one page before the next. Or it can *level* them: send an eighth of
every page, then another, so that each fault has less left to fetch. The link would be as busy, but no page would be
whole until late, so more touches would fault.

**Choice.** Bulk goes on sending whole pages. In a model, levelling took little off the tail and added much stall, so we
did not build it.

Precopy, which has the time for it, [does level](what-is-left.md).

## The model
It is a model of the queue alone: 8,192 pages of 0.68 ms, uniform touches, 0.85 ms of fixed delay with a little noise,
and the mean of twelve seeds. Without levelling it gives a p99 of 2.96 ms for busy-2m's load, where 3.1 to 3.3 are
measured.

| touches a second | bulk sends | faults | fault p99 ms | p99 of all touches, ms | stall s |
| --- | --- | --- | --- | --- | --- |
| 150 | **whole pages** | 428 | 2.26 | 2.13 | 0.67 |
| | eighths | 752 | 1.99 | 1.97 | 0.94 |
| 640 | **whole pages** | 1,786 | 2.96 | 2.71 | 3.00 |
| | a quarter of each, then the rest | 2,161 | 2.80 | 2.60 | 3.32 |
| | eighths | 2,786 | 2.68 | 2.58 | 3.85 |
| 1,200 | **whole pages** | 3,340 | 5.57 | 4.77 | 6.90 |
| | eighths | 4,486 | 5.44 | 4.91 | 7.94 |

Eighths might just have met our goal of a p99 of 3 ms. But half of that gain is only that more, cheaper faults dilute
the percentile. Over all touches, which is what a guest feels, the gain is 5%, and under heavier load it is a loss. It
costs 15 to 40% more stall.

## The wrong guess
That halving what is left would halve the tail. The slowest faults come at the start of postcopy, when faults are most
frequent and bulk has had no time to level anything.
