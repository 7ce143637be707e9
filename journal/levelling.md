# Levelling: should bulk send a part of every page first?

The headline's p99 is mostly faults that queue behind each other, each for a whole 2 MiB. If bulk
first sent an eighth of every page, then another, each fault would have less left to fetch. The link
would be as busy, but no page would be whole until late, so more touches would fault.

We did not build it. A model of the queue was enough: 8,192 pages of 0.68 ms, uniform touches, 0.85 ms
of fixed delay with a little noise, and the mean of twelve seeds. Without levelling it gives a p99 of
2.96 ms for busy-2m's load, where 3.1 to 3.3 are measured.

| touches a second | bulk sends | faults | fault p99 ms | p99 of all touches, ms | stall s |
| --- | --- | --- | --- | --- | --- |
| 150 | **whole pages** | 428 | 2.26 | 2.13 | 0.67 |
| | eighths | 752 | 1.99 | 1.97 | 0.94 |
| 640 | **whole pages** | 1,786 | 2.96 | 2.71 | 3.00 |
| | a quarter of each, then the rest | 2,161 | 2.80 | 2.60 | 3.32 |
| | eighths | 2,786 | 2.68 | 2.58 | 3.85 |
| 1,200 | **whole pages** | 3,340 | 5.57 | 4.77 | 6.90 |
| | eighths | 4,486 | 5.44 | 4.91 | 7.94 |

Eighths might just have met the aim of 3 ms. But half of that gain is dilution by more, cheaper faults:
over all touches, which is what a guest feels, it is 5%, and a loss under heavier load. It costs 15 to
40% more stall. So bulk goes on finishing one page before the next.

The wrong guess was that halving what is left would halve the tail. The slowest faults come at the
start of postcopy, when faults are most frequent and bulk has had no time to level anything.
