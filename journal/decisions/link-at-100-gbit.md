# The emulated link at 100 Gbit

**Problem.** Three scenarios have a link of 100 Gbit. The proxy had four threads, and had been seen to carry 62 to 66. So a slow run could
be the emulator's doing, and nothing in its report said so.

**Choice.** A thread comes to the shared wires only for its own packets, and reads as much at a time as the link's rate suits. The proxy gets
a core for each 12.5 Gbit. Before a fast run it has to carry the rate from plain sockets, or the run is void.

All figures are from a quiet VM of 32 cores, with the two builds in turn.

## What limited it
A profile under a real move, on two threads, had 57% of the time in `splice`, 9% in peeking for timestamps, and only 8% in our own model and delivery.
So the first guess was that only more threads could help. That was wrong for four threads. Each took the wires' lock whenever *any* packet
joined or left the queue, which at 100 Gbit is every few microseconds, and waiters spun on it with writes.

Three things were changed together, and were not timed apart: `Wire::next_event_of`, a lock whose waiters only read, and reads of up to 512 KiB in place of 128.

`./dev trial link --only fast`, two runs each. Lateness is the p99.

| threads | build | 8 streams of 12 Gbit, in an agent's writes | late, µs | 4 streams flat out, of 100 | unshaped |
| --- | --- | --- | --- | --- | --- |
| 4 | before | 88, 73 | 19,000, 21,000 | 96.4, 98.1 | 73, 78 |
| 4 | after | **96, 96** | 470, 414 | 99.8, 99.7 | 148, 133 |
| 8 | before | 96, 96 | 124, 124 | 97.5, 94.1 | 161, 156 |
| 8 | after | 96, 96 | **117, 118** | **100.0, 100.0** | 176, 161 |

- Four threads now carry the rate, but too late for a run to count. So 100 Gbit gets eight.
- With threads that sleep, 96 Gbit took 8.0 cores before and 6.5 to 6.7 after. They were then 150 µs late, against 105.
- An idle round trip is as it was: 424 to 429 µs at the median, against 419 to 428, where 400 is ideal.
- Senders that are flat out fill the queue and their sockets, and then reads are about 3 ms late in both builds. No agent sends so.

## Under real moves
| | late, µs | bulk ahead p99, KiB | link busy | fault p99, ms |
| --- | --- | --- | --- | --- |
| fast-busy-2m on 12 GiB, eight threads, before | 92, 101, 86, 104 | 42 to 46 | 39 to 43% | 5.4, 3.9, 5.0, 6.3 |
| after | 85, 87, 93, 85 | 43 to 45 | 40 to 44% | 4.0, 5.4, 4.8, 4.6 |
| short-busy at 25 Gbit, before | 107, 125, 132 | 305 to 322 | 95 to 96% | 3.3, 3.2, 3.4 |
| after | 85, 145, 127 | 263 to 327 | 95 to 96% | 3.3, 3.5, 3.9 |

The 42 Gbit of the fast move are the agents' own limit: with `--bare` and no link, its postcopy took 2.47 s, against 2.37 to 2.58.

## When a run is void
Lateness alone does not show a link that is too slow. An agent bounds what it has under way, so it may adapt, and never make the link very late. And
a share of busy time would not do, since a spinning thread is the busier the less it has to gather. So the runner tries the link first, for 0.6 s, with no agent running.
Eight threads then carried 98.9 to 100%.

The first such trial sent 256 KiB to a call, and found that every link carried 38 to 44 Gbit. That was so like the agents' rate that it looked like a
mix-up of reports. It was most likely Python's lock, which its threads pass on at each call: calls of 8 MiB cured it.

## Not built
- **Holding bytes back to write more at once.** An agent's lane writes 53 KB about every 25 µs, so gathering a few would make them 100 µs late.
- **One thread to read a connection and another to write it.** They would share its pipe, whose lock is held during each write. One connection already gets 25 Gbit.
- **BIG TCP on loopback.** It would make the agents cheaper too, and so flatter them.
