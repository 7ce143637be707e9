# Directed fault tests

**Problem.** A test has to cut a link or kill an agent at an exact point of a migration, such as between two steps of
the handover.

**Options.** Slow the link and sleep, which only makes a point likely, and on a busy machine not even that. Stall bytes
in the link emulator, but then heartbeats stop too, and the agents take the connection for dead. Or put a relay between
the agents that understands their frames.

**Choice.** The relay. It holds back chosen frames while heartbeats pass, so the shipped code needs no hook for tests.

## How it works
`tests/relay.py` holds both hosts' certificates and reads their frames. It holds back memory and device state, or the
frame that announces a step of the handover. The stand-in guest can also wait inside its callbacks. Together that gives
the ten points of `tests/staging.py`. The emulator's faults strike behind the relay. The scan of the paused VM is held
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
