# A destination that is short of CPU

**Problem.** [Two audits](../measurements/audit.md#the-starved-destination) saw migrations fail with "out of reach for 15 s", though the
destination was alive. It was only slow to do TLS handshakes. The source's connections (*lanes*) timed out and connected
again, which made it slower still.

**Options.** Give the destination more threads for handshakes, or have the source connect less often and wait longer.

**Choice.** The second. In a long outage one lane of each channel waits in the destination's accept queue, two keep
probing, and the rest stop calling.

## Reproducing it
We could make it fail at will once we put that agent alone on one core, at nice 17 or 19 beside a busy loop, which gives
each of its threads a 45th or a 70th of the core. Then we began 12 or 24 moves of 16 MiB at once, with TLS.

## Where the time went
We logged each turn of the thread that does handshakes, and sampled its stack.
- **It served callers that had already hung up.** A handshake costs it about 1 ms, but it got only 78 to 112 ms of CPU
  in the whole 15 s. No lane waited longer than 1 s, so most had hung up by their turn, and had joined the back of the
  queue. In one run, dropping some 3,000 dead calls took a third of that time.
- **It dropped callers that were still waiting.** One turn of its loop could take over 5 s, and it then threw them out
  for being slow.
- **It was blocked for 56% of the time**, on the lock of the address space. Each new lane needs a thread, and the
  threads that allocate guest memory are preempted while they hold that lock. This has not changed.

## What was done
- Once an outage has lasted 2 s, two lanes of a channel go on making short attempts to connect, the third waits for up
  to 8 s, and the rest stand by until one is up. If that one was answered late, they stand by for longer. A migration
  that has never reached its destination has no waiting vCPU, so it changes to this pattern after 50 ms. In the first
  2 s after a cut, lanes connect as they did before.
- The destination looks again whether a caller has hung up, just before it does any cryptography, and does not count its
  own lateness against a caller.
- A migration does not give up while another migration from this host gets answers from the same destination and port.

| VMs, and the agent's nice value | completed before | with the first two changes | with all three | seconds, with all three |
| --- | --- | --- | --- | --- |
| 12 at 17 | 22 and 27 of 36 | 28 of 36 | 36 of 36 | 8 to 20 |
| 12 at 19 | 1 and 5 of 36 | 30 of 36 | 36 of 36 | 11 to 14 |
| 24 at 19 | 1 of 72 | 4 of 24 | 72 of 72 | 25 to 27 |

Each count is of three runs, but for the 4 of 24. The old code ran beside each series, on another core.

## Wrong guesses
- That one patient lane in each channel would do, since a queue serves all in the end. By itself it saved none of 12 VMs
  at nice 19: the calls of the first 2 s were ahead of it, and it was then thrown out.
- That a lane which is down can always stay down. One with precopy frames in flight holds up the pass until it is back,
  so it never stands by. The simulator found that, with seed 2719968881. In the same run, one stop of 10 s kept lanes
  standing by for a minute, so a late answer is now forgotten within 8 s.
- That the patient lane does no harm after a real outage. A connection that it had opened during the outage stayed
  silent for all 8 s, and its frames held up a pass meanwhile, as an audit found. It now gives up once a later call has
  been answered promptly.
- That a tenfold shortage of CPU was enough to cause the failure. At nice 10, which gives that, the old code moved all
  12 in 4.7 s.

More threads for handshakes were not tried. They would wait for the same lock, and let a flood of hostile callers use
more cores.

## A change to a test
`test_a_long_outage_makes_most_lanes_wait_longer_for_an_answer` counted the share of attempts to connect that wait long,
and most lanes now make none. `ReconnectorTest` checks which lanes call and for how long, and a system test moves a VM
to a destination that keeps every caller waiting. [An audit](../measurements/audit.md#the-audit-of-afd0814) added one that sees the
other lanes stand by.
