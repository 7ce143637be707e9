# Several sources: telling them what faults still wait for

**Problem.** When [several hosts send to one](pacing-in-noise.md#several-sources), each must hold back its bulk while
any of them is serving faults. They resumed too early: about one simulated run in 4,000 put 577 to 644 KiB of bulk ahead
of a fault, which is over the promised bound.

**Options.** Have the destination grant credit for each frame; start slowly after each pause; or have the destination
say how many urgent bytes it still waits for.

**Choice.** The last. A source then knows until when the link is taken, and no longer guesses.

> **Replaced.** The control that this led to has given way to [grants](../decisions/grants.md).

## The causes
The traces of four such seeds showed two causes.

- **Sources went by an estimate alone.** Each keeps a schedule of the link, and reserved a fault's wire time in it when
  the fault was announced. But a source with a storm of faults may send late or slowly, and a source that had paused was
  told nothing. Bulk then resumed into 2 to 5 MiB of urgent data that it thought long gone.
- **A storm made the destination lose count of its senders.** One that had sent nothing for 20 ms no longer counted. So
  all came back at once, some with twice their share or more.

## The design
Of the urgent bytes that the destination says are still due, at most a round trip's worth can have crossed the link by
the time a source hears of them. The rest give the time for which it must hold its bulk. The count of senders is frozen
during a storm. With no urgent data left in front, the queue holds one frame from each sender at most, and frames are
sized so that those fit the bound. The old rule, that after a pause of 3 ms bulk sends single probing frames until one
meets no queue, is gone.

Credit for each frame was not built. A window has to hold a round trip, 1.2 MiB, and all of that can pile up behind a
fault, so it would need the same knowledge. A slow start after a pause was not built either: it mends only the cases
that begin with a pause.

## The variants that lost
These ran on a harsher copy of the simulator's `sources` family, in which half of the VMs fault hard, with 600 to 1,000
seeds each. Moments with only one source left are not counted. A *hold* is a time before which no bulk is sent, kept
apart from the schedule.

| | link busy, median run | most bulk ahead, KiB: median run | worst |
| --- | --- | --- | --- |
| before | 99.1% | 223 | 451 |
| the bytes that are due delay the schedule | 98.4% | 226 | 357 |
| a hold, and the schedule no longer reserves time for faults | 99.3% | 463 | 10 runs over the bound |
| a hold, and the schedule still reserves it | 99.2% | 251 | 1 run over the bound |
| the schedule is set to the bytes that are due, less 120 µs | 99.0% | 192 | 351 |

The first variant counted some bytes twice. After a hold, each sender thought that it was behind its schedule, and sent
its second frame 50 µs early. The last looked best, but on 4,000 more seeds with storms it reached 449 KiB, when all
senders resumed behind the tail of a fault.

So we chose this: **the schedule reserves time for faults, there is a hold too, and no sender may catch up after the
hold**. It was judged more strictly, by the bulk in the queue after every frame, whether a fault came or not. That was
at most 427 KiB in 3,000 runs with storms, and 451 KiB in 1,999 harsh ones, with the link 99.1% busy.

One more harsh run had 513 KiB ahead of a fault. Three urgent frames behind a queue of 9 MiB were taken for stuck and
retransmitted, and nobody announced those bytes. A frame's timeout now begins only once all that is due should have
crossed.

Of 28,900 fresh seeds of the family none broke the bound, but one came within 15 KiB. The last of the other sources had
finished and left about 70 KiB in the queue, which is too little for the pacer to notice, and full frames went on top.
Frames now stay at half size for 64 MiB after the last other source has gone.

A wrong turn: the destination first read the count of waiting pages under one lock, and passed it under another, after
placing pages, to `Intake`, which informs the sources. A stale zero could then cancel a new fault, and 24 of 1,000 runs
broke the bound. `Intake` now asks for the count itself, and hears of a frame before its pages are placed.

## Real runs
The trial three-sources gained nothing that shows through the noise. These are three runs each, taken in turn.

| | link busy, % | bulk ahead p99, KiB | the first VM's fault p99, ms |
| --- | --- | --- | --- |
| before | 94.0, 88.6, 91.7 | 333, 311, 293 | 3.17, 8.44, 9.93 |
| **after** | 90.1, 91.7, 90.7 | 343, 336, 364 | 3.49, 6.70, 5.10 |
| a sender may be 120 µs late for its turn, not 50 | 93.4, 90.3, 91.4 | 407, 395, 421 | 3.08, 6.15, 4.42 |
| that, and a queue of 90 µs is tolerated, not 40 | 94.9, 91.5, 94.0 | 347, 437, 422 | 12.10, 3.82, 6.87 |

The last two keep the link busier by using up the margin under the bound, and were not kept. All twelve runs had the
link emulator 1.2 ms late or more, and eight missed the p99 of 5 ms for one VM or more.
