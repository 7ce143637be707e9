# Several sources: telling them what faults still wait for

With [several sources](pacing-in-noise.md#several-sources), about one simulated run in 4,000 put 577 to
644 KiB of bulk ahead of a fault. The traces of four such seeds showed two causes.

- **Sources went by a reckoning alone.** Each booked a fault's wire time when it was announced. But a
  storming source may send late or slowly, and a paused source was told nothing. Bulk then resumed into
  2 to 5 MiB of urgent data that it thought long gone.
- **A storm made senders vanish.** One that had waited for 20 ms no longer counted. So all came back at
  once, some with twice their share or more.

## The choice
The destination now also says how many urgent bytes it still waits for. At most a round trip's worth of
them can have crossed the link when a source hears that. So the source knows, and no longer guesses, until
when the link is taken. The count of senders stands still during a storm. With no urgent data left in front,
the queue holds one frame from each sender at most, and frames are sized so that those fit the bound.
The rule that scouts go again and again after a pause of 3 ms is gone.

Credit for each frame was not built. A window has to hold a round trip, 1.2 MiB, and all of that can pile
up behind a fault, so it needs this same knowledge. A slow start after a pause was not built either: it
mends only the cases that begin with a pause.

## What lost
These ran on a harsher copy of the family, in which half of the VMs fault hard, with 600 to 1,000 seeds each.
Moments with only one source left are not counted.

| | link busy, median run | most bulk ahead, KiB: median run | worst |
| --- | --- | --- | --- |
| before | 99.1% | 223 | 451 |
| what is due pushes the schedule back | 98.4% | 226 | 357 |
| a hold beside the schedule, and no more booking | 99.3% | 463 | 10 runs over the bound |
| a hold beside the schedule, which still books | 99.2% | 251 | 1 run over the bound |
| the schedule follows what is due, less 120 µs | 99.0% | 192 | 351 |

The first counted some bytes twice. After a mere hold, each sender took itself for late and sent its second
frame 50 µs early. The last looked best, but on 4,000 more seeds with storms it reached 449 KiB, when all
senders resumed behind the tail of a fault.

So **the schedule books faults, and there is a hold that nobody makes up for**. It was judged more strictly,
by the bulk in the queue after every frame, whether a fault came or not. That was at most 427 KiB in 3,000 runs
with storms, and 451 KiB in 1,999 harsh ones, with the link 99.1% busy.

One more harsh run had 513 KiB ahead of a fault. Three urgent frames behind a queue of 9 MiB were taken for
stuck and sent again, unannounced. A frame's timeout now begins after all that is due.

Of 28,900 fresh seeds of the family none broke the bound, but one came within 15 KiB. The last rival had left
about 70 KiB in the queue, which the pacer ignores, and full frames went on top. Frames now stay at half
size for 64 MiB after the last rival has gone.

A wrong turn: the count of waiting pages was first read under one lock and handed to `Intake` under another,
after placing. A stale zero could then cancel a new fault, and 24 of 1,000 runs broke the bound. `Intake`
now asks for it, and hears of a frame before its pages are placed.

## Real runs
three-sources gained nothing that shows through the noise. These are three runs each, taken in turn.

| | link busy, % | bulk ahead p99, KiB | the first VM's fault p99, ms |
| --- | --- | --- | --- |
| before | 94.0, 88.6, 91.7 | 333, 311, 293 | 3.17, 8.44, 9.93 |
| **after** | 90.1, 91.7, 90.7 | 343, 336, 364 | 3.49, 6.70, 5.10 |
| a late sender keeps its turn for 120 µs, not 50 | 93.4, 90.3, 91.4 | 407, 395, 421 | 3.08, 6.15, 4.42 |
| and 90 µs of queue are let stand, not 40 | 94.9, 91.5, 94.0 | 347, 437, 422 | 12.10, 3.82, 6.87 |

The last two buy their link use with the room that the bound needs, and were not kept. All twelve
runs had the link emulator 1.2 ms late or more, and eight missed the p99 of 5 ms for one VM or more.
