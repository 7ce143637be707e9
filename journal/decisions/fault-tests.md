# Directed fault tests

**Problem.** A test has to cut a link or kill an agent at an exact point of a migration, such as between two steps of
the handover.

**Options.** Slow the link and sleep, which only makes a point likely, and on a busy machine not even that. Stall bytes
in the link emulator, but then heartbeats stop too, and the agents take the connection for dead. Or put a relay between
the agents that understands their frames.

**Choice.** The relay. It holds back chosen frames while heartbeats pass, so the shipped code needs no hook for tests.

## How it works
`tests/support/relay.py` holds both hosts' certificates and reads their frames. It holds back memory and device state, or the
frame that announces a step of the handover. The stand-in guest can also wait inside its callbacks. Together that gives
the ten points of `tests/support/staging.py`. The emulator's faults strike behind the relay. The scan of the paused VM is held
by a preloaded `ioctl`.

Below, a *lane* is one TCP connection of a migration. *Urgent* lanes carry faults, and *bulk* lanes the rest.

## What they found
No test of links, kills, cancels or disks found a wrong byte, a lost VM or a doubled one. Hostile peers found more.

| what happened | the fix |
| --- | --- |
| Ten migrations flooded with chunks of zeros kept an agent's 8 cores at realtime priority. A 16 MiB migration beside them had not finished after 15 s | A lane's thread that has not slept for 10 ms drops to ordinary priority until it does. The test then took 0.5 s |
| A `State` frame on each of 16 lanes took the agent from 28 MiB to 1,058 MiB | The destination holds one state at a time, and the later frame wins |
| One peer could hold all 32 slots for incoming migrations | A peer gets 24 |
| One peer's failed migrations could push all others out of the history, where a source may still have to read its ending (found by reading) | The peer with the most records loses its oldest |
| A destination that said "cancelled" after "handed over" made the source discard the VM, and "pausing" was believed | Both end only the connection |
| Status named nothing while the destination's VMM hung in `resume`, and a restarted source blamed its own VMM for a destination that was gone | Both name what is waited for |

The first flood tests passed, and proved nothing. An agent with under 8 cores is never realtime, and the lanes of one
migration sleep on their shared lock, and so leave cores free. Only separate migrations showed the starvation.

## Tests that were wrong
Each was replaced by one with the same assertions.
- A test's half-sent chunk carried garbage for blocks that had not changed since precopy, which no source sends. The
  source rightly called them unchanged, and the guest read 4 bad records. With a guest that never writes before the
  pause this gave the same 4 at once. Those blocks now always have to be sent.
- A source's file was shrunk after the relay already held all of its memory, so the VM rightly arrived. The held frames
  are now dropped first.
- The test of what survives a cut held the faulted page on every lane, and with it the chunks that it was waiting for.
  They now arrive before the VM resumes.
- A migration may fail before its first lane is served. The test's hostile peer now connects again, as a source does.
- A discarded guest may exit before it answers `release`.

## The scenarios
One run each, on a machine that was busy with other work. Every fault was injected, and every answer was right.

| scenario | slowest fault |
| --- | --- |
| cut-urgent | 190 ms |
| cut-1g | 584 ms, where the limit is 480 |
| stuck-bulk | 8.5 ms |
| dark-link | 1,272 ms |
| kill-agents | 260 ms |
| cancel | none |

## What was still open
- A waiting VMM does not name its source, so any host of the same CA can begin a migration into it.
- Two hostile hosts together can still fill the 32 slots.
- A VMM can forge a ledger, and so make its agent send that VM to any host of the CA (found by reading).

The first and the last [have been closed since](who-may-send.md).

## Lanes that took minutes to come back
At a load of 180, a test waited 120 s in vain for all lanes to return after a reset. Most attempts to connect wait only
one heartbeat, so as to notice the end of an outage quickly, and the last lane of a channel made a long attempt only
once in 256. Where every answer takes longer than a heartbeat, that is minutes. A lane now waits long whenever another
has come up since it went down. A test with a round trip of 220 ms fails without that.

## A state that was stuck on a bulk lane
Under a sanitizer, three runs of the test that cuts the urgent channel in every phase never got their state loaded. With
no urgent lane up it had gone on a bulk lane, behind memory that the relay held. Each new lane used to send the state
again, which hid this, until an audit stopped that as wasteful. An overdue state on a bulk lane is now taken off it and
sent on an urgent lane as soon as one is working.

## Changing the inputs in mid-move
**Problem.** An independent audit got wrong bytes by lifting a cap on the rate during the first pass, and a move that never ended by failing the log under a manager.
Chaos had met neither. It broke things, but never changed what a decision rests on, had no manager, and excused any capped move that stayed.

**Options.** Redraw the episodes, which would take every known seed's faults from it. Or add to them from a generator of its own, which we did: see [the list](../../lab/chaos/README.md).
For the wrong bytes, the VM has to be large enough for the source to look at the rate twice. Many small regions do not help, since scans run 128 MiB ahead whatever the regions.
So there is one more VM, of 272 MiB that are mostly zeros, with a guest that seldom writes a block twice.

| seeds 3000 to 3059, on a loaded machine | episodes with wrong bytes, or with blocks that `verify` counts as missed | with a managed move that did not end |
| --- | --- | --- |
| The driver that the audit read | 5 | 1 |
| Mended | 0 | 0 |

Of these 60 episodes, 23 have the large VM. In the first row a move counted as hung after 12 s, and not 60.

**A move must end.** A first check counted the passes after a log had returned, which fails a source that rightly backs off. Now the manager allows ample downtime only once the log is in use.

**A throttle that does nothing.** That the move converges would be a claim about speed. The guest now counts what each vCPU gets done under a limit, and the checker holds that to an upper bound, which
load can only help. It also compares what the agent says with what the VMM heard, and counts the passes of a move that stayed and was never throttled.

| planted | caught |
| --- | --- |
| The stand-in accepts limits and ignores them | In a test, for both ways of throttling |
| The agent reports a limit and does not pass it on | In 6 of 7 episodes of `--capped` |
| The agent never sets one | In none of 7 when ten passes were asked for, since a loaded machine made at most six before the deadline. In 4 of 7 now that two are enough, after those that the operator asked for, where writers can be limited |

**What it found.** A manager's downtime of zero was taken for no order at all, so the VM was paused for up to the host's `max_blackout`. A restarted agent went by that too, until the orders came again.

**Tests that were wrong.**
- The large VM first wrote all over its memory. On a starved link of packets it made up to 204 MiB to send, and the round counted as hung while it was getting on. It now has no more to send than the other VMs.
- A load that a discard had overtaken was called out of order, though pageferry.h allows the two to overlap.
- The test of the warm-up failed under ThreadSanitizer, because BBR's window follows the rate that it measures, and the emulator was up to 190 ms late. We first took this for a warm-up that gives up too soon,
  and made it wait. That was worse: 16 of 24 lanes then left BBR's start-up with the slow path's rate, against 1 of 32 before. The warm-up stays as it was, and a twin of the test uses Reno on a longer path.

With `--packets`, a move could crawl at a few percent of the link's rate. The agent that the audit read does so too, with none of these changes. [The first seed is mended, and the second is open](grants.md#moves-that-crawled).
Seed 7002, with four tenant flows in a buffer of 134 ms, sent 16 MiB in 32 s over 0.25 Gbit and counted as hung. Seed 230975001, with no tenants but on an overloaded machine, took 6 s for 32 MiB over 4 Gbit, and then missed `pause_timeout`.
