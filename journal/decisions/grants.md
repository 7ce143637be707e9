# Grants, and one measure of the link

**Problem.** The control of the link had 9 classes and 47 constants, several of which corrected each other. Over real packets it
overflowed small buffers with its own faults, took tenants for a slow link and starved, and never went faster than `link.rate`.
About 1 simulated run in 200,000 also broke the bound on bulk.

**Options.** Keep it; grant bytes from the receiver, as Homa does; or grant *shares* from the receiver, and keep pacing at the source.

**Choice.** Shares. Where both were run, fault p99 was lower in most cases, and it finishes beside tenants. But it is **no smaller** (1,033 lines against 991, and 31 named constants where the aim was 15),
and **on a slow machine it leaves more of a link of packets idle**. The old control was removed by "Replace the control of the link with standing grants and one measure of capacity".

## Why not bytes
Granting bytes to one source is a window. At 25 Gbit a window has to hold 2 MB to cover the round trip and both hosts' threads, whose
lateness varies by more than the 168 µs that the bound allows. [A fixed window](../replaced/bounding-bulk.md) had left 30% of the link idle, so it was not measured again.
A short pass or a first fault would also have to ask first. And a source that sends to two hosts through one slow link needs its own measure anyway.
So a grant is a share and a hold, and stands until the next. An idle migration keeps a small share, and never asks.

## What else changed
- **The queue is measured from round trips**, less the time that the destination held the acknowledgement, as in QUIC. Clocks and their drift drop out.
  One-way times had to creep to follow drift, and would have forgotten the tenants' queue of 1 ms in 5 s.
- **Whose queue it is** shows when frames go one at a time. If they are still late, it is not ours, and the host takes a set share.
- **Urgent frames queue 200 µs**, not 1,500, and never go by a measured rate that may be stale.

## Figures
One run each on a quiet machine, with TLS and half to a quarter of the scenarios' memory, before the last changes below.
Its cores were slow for the link of packets: neither control met all limits there.

| | old: fault p99, ms | link busy | new: p99 | busy |
| --- | --- | --- | --- | --- |
| busy-2m | 5.44 | 95.3% | 3.15 | 92.1% |
| slow-link (full size) | 3.48 | 92.5% | 3.83 | 90.9% |
| packet-busy-2m | 13.7 (emulator 9 ms late) | 91.6% | 3.52 | **86.6%** |
| packet-shallow | 3.88, 1,526 drops | 93.3% | **5.84**, no drops | **67.2%** |
| packet-lossy | 10.7 | 17.0 Gbit | 6.18 | **17.9 Gbit** |
| packet-three-sources | 37.6 | 69.5% | **5.42** | **62.0%** |
| packet-lone-fault-1g, slowest | 399 | | **367** | |
| packet-busy-2m, told 100 Gbit | 24.5 | 94.8% | 12.7 | 76.6% |
| 4 GiB told 10 Gbit, total | 3.6 s | | 3.1 s | |
| 4 GiB beside 48 spinning processes, total | 3.7, 3.7 s | | 3.3, 3.4 s | |

With the new control alone, at full size: packet-tenants had a p99 of 9.4 ms, with 11.0 Gbit for us and 13.7 for them. packet-priority had **111 ms**, with 10.7 and 13.6.
shared-link had 2.78 ms at 90.7%, stuck-bulk 2.67, noisy-neighbours 3.52, lone-fault-2m 2.06, and storm-2m's slowest fault was 202 ms.
On a shared machine at a calm moment, an earlier draft had 2.83 ms at 96.3% on packet-shallow, 4.04 ms at 22.0 Gbit on packet-lossy,
and 2.2 to 3.1 ms at 96.5% with three sources. The cause of the gap between the two machines was not traced. Our guess is that the emulator's
own delay under load is waited out as a queue.

## Why it misses on links of packets at 25 Gbit
At full size on a quiet machine, packet-priority had a p99 of 695 ms, and packet-busy-2m left the link 82% busy. **The first is mostly the emulator's doing,
and the second is not explained.** The control was left as it is.

A trace showed urgent frames on urgent lanes taking as long as bulk, 100 to 200 ms, of which the destination held them for 2 to 4.
The emulator's one reader managed some 30,000 turns a second there, and took one packet from each device in a turn. The destination's device, which holds only
acknowledgements and requests, was not found empty for 2.5 s. That is a hidden queue, where nothing has priority, and `read_late_max_us` could not show it.
Devices now take turns by bytes, and that figure counts from when a device was last empty.

| packet-priority, full size, one run each | fault p99, ms | Gbit |
| --- | --- | --- |
| A packet in a turn | 535 | 7.9 |
| The same, with faults never moved to bulk lanes | 250 | 7.3 |
| The same, with cubic | 160 | 7.3 |
| 60 kB in a turn (kept) | 116 | 10.2 |
| 250 kB in a turn, which lets a host's burst hold up deliveries | 61 | 10.1 |

The reader still falls behind at 25 Gbit. So these were run at 10 Gbit too, where it keeps up, with 3 GiB in all and the faults scaled to the rate.
There a page needs 2.1 ms, not 1.1. Each figure is one run on a quiet machine.

| | fault p99, ms | link busy | Gbit, ours + tenants' | read late, p99 |
| --- | --- | --- | --- | --- |
| priority | 6.0, 6.0, 6.3 | 100% | 4.7 + 5.3 | 94 to 132 µs |
| tenants | 16.6 | 100% | 4.7 + 5.3 | 125 µs |
| busy-2m | 6.3, 6.1 | 93.8%, **78.4%** | 8.5, 7.6 | 58, 95 µs |
| shallow | 5.9 | 91.1% | 8.7 | 79 µs |
| lossy | 5.8 | 93.5% | 9.0 | 50 µs |
| three-sources | 5.4 | 92.3% | 9.0 | 92 µs |
| priority, at 25 Gbit | 8.4 | 99.7% | 11.5 + 13.4 | over 10 ms |
| busy-2m, at 25 Gbit | 4.3 | **80.3%** | 16.3 | over 10 ms |

So with priority, faults beside tenants are as fast as on an empty link. The run at 78.4% shows that the control can leave the link idle even when the reader keeps up.

These were tried against the idle link on packet-busy-2m at 25 Gbit, once each, on a machine whose host held it up at times. None clearly helped.

| | link busy, 16 GiB | 8 GiB, no precopy |
| --- | --- | --- |
| As it is | 88% | 76% |
| A window longer by 200 or 500 µs | 90% (500) | 67% (200) |
| Ignoring a queue as long as the jitter | 84% | |
| Ignoring 100 µs of queue; also with the longer window; 200 µs with it | | 63%, 65%, 73% |
| Ignoring 2 ms, with the window longer by 500 µs | 96%, but 149,000 drops, 772 KiB ahead and a p99 of 55 ms | |
| An urgent lead of 600 µs | 84% | |
| Cubic | 80% | 72% |
| 6 bulk lanes | 68% (emulator 2.5 ms late) | |

On packet-lone-fault-1g, a lead of 2.5 ms in place of 0.8 dropped 47,000 packets, and the slowest fault went from 371 to 402 ms.
One lead remains. Bulk's round trip was 620 µs at p10 and 780 at the median, against a bare 440, while the link's own queue was under 60 µs at p99. The control waits that difference out.
How much of it is the reader's, and how much the source's time from booking a frame to writing it, is not known. An emulator with a reader for each device would tell.

## Wrong guesses
- **That lateness alone shows a slower link.** On a crowded machine beside tenants, chance rounds of late frames cut the rate faster than it came back, and a move got 1.3 Gbit.
  The old control had also asked what the link carried, and that is back: a slow link spaces frames out, and noise does not.
- **That a link 500 times too slow looks like any slow link.** Every lane is soon overdue, so each burst finds it empty, and no round is wholly late.
  The test was first eased to fit; an independent audit caught that, and it has its old figures again.
- **That priority alone serves a fault.** We think that its page waited in bulk that was stuck among the tenants. On a contended link a fault now takes such bulk over at once. That did not cure packet-priority, whose cause is above.
- **That frames that come early prove a faster link.** Time that was booked at an older rate made 9 Gbit look like 12. Only bytes over time prove it.
- **That a longer queue for 1 GiB pages harms nobody.** Their frames always went before another VM's state, whose handover timed out. The strictest waiter now sets the terms for all.
- **That one tolerance suits all hosts.** 80 µs broke the bound on a link 10% slower than told, while a busy host's frames are often later than that. It now follows the jitter.

Two episodes of chaos on links of packets (seeds 3 and 8) had starved on a crowded machine. With those changes both kept every promise at a load of over 100, in one run each.

The control as it stands passed 330,000 fresh seeds of the simulator, and 1,000 of `packets`, 1,500 of `hiccups`, 500 of `sources` and 3,000 of `latecomers`.

## What more seeds found
`sources` then broke "bulk ahead" in 4 of 5,600 seeds, after a first cure in 3 of 13,400, and now in none of 12,000. All three causes were in the `Grantor`'s count of what is due:
- The bytes of a page that was asked for before the link was shared were never written off, and paid for the next fault.
- So did pages that had been sent twice.
- In a long storm what is due can stay the same. No new grant went out, and the last hold ran out.

Two failures are open, each seen once in 650,000 seeds of the default family:
- Seed 1215987094 puts 637 KiB ahead of a fault. Probing past the nominal rate raises the jitter, and with it the queue that is needed to turn back.
- In seed 3128007512 a fault waits 62 ms. Its page is in bulk that a black hole has taken, and whose timeout a stopped agent had stretched.

Both then passed only because other changes had moved their timing, and have been mended since. The wait for bulk that a fault needs no longer follows how late the hosts have been,
as `AnAgentThatWasStoppedDoesNotMakeFaultsWaitLongerForLostBulk` checks. Seed 375763539 was long listed without its family. Replayed on 823406f, it fails in `mishaps`, and before 15d235a it shows
a queue that grows to 613 KiB on a link of 100 Gbit with no mishap. By those signs it is the first of the two again, which `DoesNotTakeALinkForFasterBecauseGapsEmptyItsQueue` covers.

## Moves that crawled
[Chaos](fault-tests.md) and [a test on a path of 300 ms](postcopy-cap.md) had moves that used a few percent of their link. A trace of each report to `Capacity` showed two causes.

- **Asking again whose the queue is took most of the time.** That takes 18 lone frames, one in each round trip, and the answer was believed for 1 s. On the long path,
  1.1 s at half the rate alternated with 5.4 s at 4 Mbit. Behind 134 ms of tenants' queue it is the same, since their queue is part of the round trip.
- **Lone frames were taken for a measure of the link.** In seed 7002, frames that TCP had to send again were up to 1.3 s late, and the rule for a far slower link cut the rate from 250 to 13 Mbit
  while the link was known to be contended. Frames then shrank to a quarter.

Contention is now believed for ten times as long as asking takes, and a contended link's rate is left alone. With a round trip under 5.5 ms the first changes nothing.
The price is that a long path stays at its set share for up to a minute after the others have gone.
Fewer lone frames would also have cut the cost, but they are what tells a slow link from a contended one, so we did not try that.

| | before | after |
| --- | --- | --- |
| The test on the path of 300 ms, on a loaded machine | 52, 54, 55 s | 21, 23 s |
| Simulated: 128 MiB beside four tenants, at 0.25 Gbit, of which our share is half | 72 Mbit | 106 Mbit |
| The same at 1 Gbit | 394 Mbit | 427 Mbit |
| Seed 7002: the first move's 32 MiB | 17 MiB after 24 s, in the one run that was traced | 15 to 18 s, in three |

Seed 7002 hung only once. It passed 6 runs of 6 before the change, and 8 of 8 after, so the unit tests are the proof.

**What is left.**
- The first answer still takes 5 to 11 s behind that queue, and meanwhile the rule for a far slower link can cut the rate to 5 Mbit.
- On the long path nobody else sends. The loaded machine delays every frame by a few ms, which passes for the queue of others.
- Seed 230975001 has another cause. Its link of 4 Gbit carried a tenth of that, since the machine was starved. Faults go at `link.rate` whatever has been measured,
  so they piled up in their sockets, and one took 6.6 s. We think that the VM's state, which uses the same lanes, missed `pause_timeout` behind them; the traced run passed.
  The cure is a bound on urgent bytes in flight, which is no small change.
