# The bound on bulk is kept at the write

**Problem.** At most `link.bulk_ahead` of bulk may be queued ahead of a fault. The pacer kept that by giving each frame a turn, and so only while threads were punctual.
A lane that lost its core after its turn left a gap, and then added its frame to those that had come since. [The bug's page](../bugs/transfer/bulk-ahead-on-real-processes.md) has the figures.

The same rule held the link back. A turn could come only 70 µs before the link needed the frame, since that and the frame fill the bound. Any thread that woke later left the link idle:
for 4 to 5% of crowd's precopy. A guest that outwrites the link pays for that several times over, in what is left for postcopy.

## Options
| | |
| --- | --- |
| Look at the clock between slices, and book the frame again if one took long | Built once, and not kept. It has to guess what is long, sees no hold-up under 0.1 ms, and none inside `send` |
| Drop a turn that has gone stale | At 100 Gbit one lane needs 380 µs to write a frame whose turn is 84 µs long, so every turn is stale. By reading |
| Count a whole frame as queued until it is written | Two frames fill the bound, and 100 Gbit needs five lanes at once. By reading |
| Let the kernel bound the queue | `TCP_NOTSENT_LOWAT` and `SO_MAX_PACING_RATE` are for one socket, and the bound is over all lanes and VMs. A qdisc would be the operator's to set up. Not tried |
| Count what is really written, slice by slice | Chosen |

## As built
Each host has one `WriteGate`, which is three atomics. A lane passes it with each 128 KiB of bulk, which is what a stream gives the kernel in one call anyway.
A slice counts as queued from when it enters. Its time on the link is booked only when the socket has taken it. So it does not matter where a thread stops, even inside `send`.
Urgent bytes are booked and never wait. Bulk waits for the end of earlier *bulk*, so a storm slows a frame that is half written, and cannot stop it.
A lane waits there for half a heartbeat at most, since it can send none in the middle of a frame.

The pacer still decides whose turn it is, and measures the link. While no VM on the link is paused or in postcopy, precopy has its turn 60 µs earlier, and the gate holds back a lane that turns out punctual.

## In the simulator
The family `preempted` holds lanes up for 0.1 to 1.5 ms, before a frame or inside its write, at 10, 25 and 100 Gbit. It checks the bound with no slack.

| | seeds that break the bound |
| --- | --- |
| No gate | 42 of 60 |
| A gate that does not count slices which are being written | 8 of 40 |
| The gate | 0 of 400 |

The first two are planted bugs. With punctual threads the gate alone changes nothing: the link's use was the same to four digits in `fast` and `hiccups`.

## On real processes
One run each on 22 Xeon cores, with TLS, while builds ran on ten others.

| crowd | idle for late threads, ms | late s | postcopy s | total s | most bulk ahead, KiB |
| --- | --- | --- | --- | --- | --- |
| The gate, and a lead of 70 µs | 496 | 0.94 | 0.96 | 14.1 | 276 |
| 130 µs, and a window that is 60 µs wider | 57 | 0.83 | 0.90 | 13.1 | 221 |
| The same, again | 85 | 0.82 | 0.89 | 12.9 | 269 |
| 130 µs, and the window as it was | 191 | 0.87 | 0.92 | 13.3 | 131 |

The wider window lets one more chunk pile up on a link that stops, which a test forbids. So the product has the last row's, and in these rows the longer lead held in postcopy too.

fast-busy-2m ran in turn without the gate and with it, twice, all void since the emulator was late. Its rate was 78.8 and 77.9 Gbit without, and 80.3 and 79.8 with the gate and the longer lead. Its p99 was 5.2 and 9.4 ms, and 5.3 and 6.1.

## A wrong guess: that the gate could keep the bound alone
We first gave all bulk the longer lead. Some hundreds of fresh seeds passed, and then seed 161 of `readers` had 539 KiB ahead of a fault.
The pacer's schedule is corrected by every report. The gate's is not, so on a link that is never idle it drifts by any error of the rate, until it holds nothing back. That is our reading of the trace.

So wherever a fault may come, the pacer's lead fits the bound by itself, as before, and the gate only has to catch late threads. A late thread leaves a gap, which also brings the gate's schedule back to the truth.
To have the longer lead in postcopy, each lane would have to be told its frame's place in the pacer's schedule, and hold each slice to that. It is worth 2 to 7% at 100 Gbit.

## What it does not cure
- **A link that stalls or slows** is sent a window of bulk before any report can show it. The emulator is such a link: it read 3.5 to 45 ms late at its worst in these runs, and the worst moments of bulk ahead come with that, by inference. So these runs cannot show the gate's gain. Only the simulator does.
- **Several sources** each have a gate of their own. [That bug](../bugs/transfer/several-sources-on-a-slowed-link.md) stands: about one seed of `fast` in 4,000 has over 10 MiB ahead of a fault.
