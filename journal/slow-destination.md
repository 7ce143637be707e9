# A destination that is short of CPU

[Two audits](audit.md#the-starved-destination) saw migrations fail, "out of reach for 15 s", while the destination lived.
It failed at will once we put that agent alone on one core, at nice 17 or 19 beside a busy loop, which
gives each of its threads a 45th or a 70th of the core. Then we began 12 or 24 moves of 16 MiB at once, with TLS.

## Where the time went
A log of each turn of the thread that shakes hands, and samples of its stack:
- **It served the dead.** A handshake costs it about 1 ms, but it got only 78 to 112 ms in the whole 15 s. No lane
  waited longer than 1 s, so most had hung up by their turn, and had joined the back of the queue.
  In one run, dropping some 3,000 dead calls took a third of that time.
- **It dropped the living.** A turn could take over 5 s, and callers were then thrown out for being slow.
- **It was blocked for 56% of the time**, on the lock of the address space. Each new lane needs a thread, and
  the threads that allocate guest memory are preempted while they hold that lock. This has not changed.

## What was done
- Once an outage has lasted 2 s, two lanes of a channel go on probing, the third waits for up to 8 s, and the
  rest stand by until one is up. If that one was answered late, they stand by for longer. A migration that
  has never reached its destination has no vCPU to hurry for, so it goes over to this after 50 ms.
  In the first 2 s after a cut, lanes call as they did.
- The destination looks again whether a caller has hung up, just before it does any cryptography, and
  does not count its own lateness against a caller.
- A migration does not give up while the same port of the same host answers another of this host's.

| VMs, and nice | completed before | with the first two | with all three | seconds, with all three |
| --- | --- | --- | --- | --- |
| 12 at 17 | 22 and 27 of 36 | 28 of 36 | 36 of 36 | 8 to 20 |
| 12 at 19 | 1 and 5 of 36 | 30 of 36 | 36 of 36 | 11 to 14 |
| 24 at 19 | 1 of 72 | 4 of 24 | 72 of 72 | 25 to 27 |

Each count is of three runs, but for the 4 of 24. The old code ran beside each series, on another core.

## Wrong guesses
- That one patient lane in each channel would do, since a queue serves all in the end. Alone it saved none
  of 12 at nice 19: the calls of the first 2 s were ahead of it, and it was then thrown out.
- That a lane which is down can always be spared. One with precopy frames in flight holds up the pass until it is back,
  so it never stands by. The simulator found that, with seed 2719968881, in which one stop of 10 s also kept lanes
  away for a minute. A late answer is now forgotten within 8 s.
- That the lane which queues does no harm after a real outage. Its call stayed silent for all 8 s, and its frames held
  up a pass meanwhile, as an audit found. It now gives up once a later call has been answered promptly.
- That tenfold was the trouble. At nice 10, which is that, the old code moved all 12 in 4.7 s.

More threads for handshakes were not tried. They would wait for the same lock, and give a flood more cores.

## A change to a test
`test_a_long_outage_makes_most_lanes_wait_longer_for_an_answer` counted long calls among all calls, and most lanes
now make none. `RedialTest` checks which lanes call and for how long, and a system test moves a VM to a
destination that keeps every caller waiting. [An audit](audit.md#the-audit-of-afd0814) added one that sees the other lanes stand by.
