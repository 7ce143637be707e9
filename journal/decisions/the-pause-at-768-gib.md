# The pause at 768 GiB: fewer turns at the lock, and previews of the log

**Problem.** full-size-rows paused for 47 ms, and `explain` gave half of that to the last scan. The limit is 35, and the aim 20.

## Where the time went
A trace of each scan, batch and frame, on 20 cores of a shared machine:

| ms | | grows with |
| --- | --- | --- |
| 4 to 6 | The VMM reads its bitmap of 24 MiB. The link idles | the VM |
| 30 | The last scan. It computed for about 1.5 ms, and waited for the core's lock in each of its 130 turns, for up to 2.6 ms. The lanes could not pass it | the VM |
| 7 | About 130 `CleanRange`s. They went on all eight urgent lanes, whose higher priority kept the bulk lanes from both hosts' locks | the VM |
| 13 to 20 | 55,000 to 90,000 written blocks, as patches. Eight lanes send 3,500 to 4,500 in a millisecond | what was written |
| 2.5 | The destination opens 97 sealed runs | the regions |

The scan ran beside the ranges and the blocks. Once it was out of the way, those two turned out to run one after the other.

## The changes
| change | what it gained by itself |
| --- | --- |
| A scan may go on through 64 GiB and across regions, and the last one until it has found 4,096 written chunks. A move that verifies keeps to 8 GiB, since it visits every chunk under the lock | The last scan took 13 turns and 6 ms, for 130 and 30. The pause gained only about 5 of those, in single runs |
| A `CleanRange` is settled a word of chunks at a time, with its masks prefetched | In the core alone, with 49,000 scattered writes, all ranges take 5.6 ms for 9.0. With full-size-rows' clustered writes, 2.0 for 2.7 |
| The log is collected in parts of 128 GiB. A *preview* of each part names its written blocks, which leave at once | See below |
| Ranges travel as bulk until the handover | See below |

The last two are only for a VM of over 128 GiB on 2 MiB pages that will wait for the rest of its memory.

**A preview can lose no write.** It only takes blocks out of the clean set, and leaves the shared masks as they are. The last scan still begins when the whole log has come in without a failure, and reads those masks again.
If it finds more than the preview, as after a failure, the sweep goes back. With parts of 2 MiB, 16,000 of the simulator's seeds made 168,000 previews, and all passed. The product's parts are too large for those seeds, so `driver_test` has the cases.

## The options
These runs skipped the reading of ballast, to be short. So they steer, and are no figures of the scenario.

A quiet machine of 32 cores, two runs each. The precopy of that hour left too much, so the VM was handed over as soon as its clean memory was known, and a storm followed.

| | from the save to the handover, ms | blocks sent by then, at least | faults |
| --- | --- | --- | --- |
| Neither | 21, 14 | 8,000, 1,000 | 8,654, 9,186 |
| Ranges as bulk | 12, 12 | 1,000, 1,000 | 9,110, 8,887 |
| Previews | 25, 26 | 46,000, 48,000 | 3,117, 6,192 |
| Both, and no pages mapped in the pause | 21, 20 | 37,000, 38,000 | 6,152, 5,754 |
| No pages mapped in the pause | 16, 18 | 4,000, 4,000 | 8,951, 8,500 |

So previews lengthen a pause that does not wait for the rest, and are off there. Mapping no pages in the pause showed no gain.

20 cores of a shared machine, one run each, in which the VM waited for its rest. The last column takes off the blocks' own time, at 4,300 a millisecond.

| | from the save to the handover, ms | blocks | the rest, ms |
| --- | --- | --- | --- |
| Neither | 32 | 76,000 | 14 |
| Ranges on one urgent lane | 28 | 56,000 | 15 |
| Previews, and ranges on one urgent lane | 34 | 89,000 | 13 |
| **Previews, and ranges as bulk** | 30 | 90,000 | **9** |

One urgent lane would have needed no rule on when ranges may wait behind bulk, but gained nothing. [Its patch](the-pause-at-768-gib-one-lane.patch) is kept.
The choice rests on single runs, and gains about 5 ms. If the bulk lanes are stuck, the ranges leave only at the handover, which is at most `migration.max_blackout` after the last scan.

In the simulator, full-size-rows' pause ends at about the 50 ms that it is allowed either way. With both changes, three seeds have 380 to 610 faults for 6,900 to 7,000, and pause 0.5 to 0.7 ms longer.
full-size ends in a storm there without waiting for its rest, and does not change.

**The finished code has not been timed on a quiet machine here,** so this page does not show that the limit of 35 ms is met.

## What stands in the way of 20 ms
What was written during the last pass takes 13 to 20 ms by itself. Each block is read whole on both hosts, to find and to check its patch. One core takes 0.55 to 0.65 µs for that at the source, with nothing else to do, and twice as long in a move.
Prefetching further ahead, or only into the second cache, showed no gain. Handing over sooner gives a pause of 18 to 25 ms, but then 9,000 faults with a p99 of 7 to 9 ms.

## Wrong guesses
- **That the last scan walked all memory.** It had not since [the log got an index](short-passes-at-full-size.md). `explain` names the step that the handover is waiting for, and that step waited for a lock.
- **That a quick scan would take 25 ms off the pause.** The lanes had been keeping up with it.
