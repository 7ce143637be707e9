# Capping postcopy

**Problem.** When a guest writes new data faster than the link carries it, somebody has to wait: every vCPU in postcopy, or only
the heavy writers before it. In outrun, a loader leaves about a second of postcopy, and the queries beside it are late for as long.
An operator should be able to choose the other way.

**Options.** The VMM can slow all vCPUs alike, as QEMU's auto-converge does, or limit how fast each dirties memory. The agent can
name a limit for each vCPU, or one for all together. And the throttle can be gentle and long, or hard and short.

**Choice.** The agent names one budget for the whole VM: a quarter of the rate at which passes have been cleaning memory. The VMM shares
it out, so that only the heaviest writers feel it. A VMM that cannot tell writers apart slows all vCPUs. The throttle is a lease of one
second, so that it cannot outlive a dead or stopped agent.

## The forecast
It is the length of the latest pass, plus the wire time of what that pass left out. So hashing, deltas and a shared link count at what
they have just cost, and there is no model to get wrong. It errs on the long side: a pass finds what was written during a whole
pass, and a pause about half of that. With a cap of 100 ms, outrun-capped had 9 to 24 ms of postcopy in three runs on a busy machine.

One cost shows in no pass: without a trusted log, all memory is hashed after the pause. That is taken as 3 GB/s for each hashing
thread, which is a guess. If it alone is over the cap, no throttle can help, so none is set.

## One budget, and not a limit for each vCPU
The agent does not know how many vCPUs write. It would have to search for their limit, at two passes a step, and a pass of 768 GiB
takes minutes. The VMM sees each vCPU's rate within milliseconds. A budget also costs nothing to a guest that stays under it, so it can be set at
once, with no trial. This was reasoned, and the other way not built. Slowing all vCPUs does need that search, and shows its cost.
In the simulator, outrun-capped, one seed, with the budget at a half:

| | throttled, s | loader late, s | queries late, s | postcopy, s | total, s |
| --- | --- | --- | --- | --- | --- |
| no cap | 0 | 0.04 | 0.94 | 0.95 | 6.9 |
| heaviest writers | 2.8 | 3.3 | 0 | 0.02 | 9.6 |
| all vCPUs | 10.0 | 10.6 | 0.62 | 0 | 23.9 |

## How hard
The same, with the budget at three shares of the rate of cleaning. The second workload has a loader of 5.9 GB/s that writes at random.

| share | outrun-capped: throttled, s | loader late, s | sent, GB | random loader: throttled, s | late, s | sent, GB |
| --- | --- | --- | --- | --- | --- | --- |
| **0.25** | 1.7 | 2.1 | 25 | 2.9 | 3.7 | 32 |
| 0.5 | 2.8 | 3.3 | 29 | 5.1 | 5.5 | 39 |
| 0.7 | 6.4 | 7.2 | 40 | 8.4 | 8.7 | 50 |

We expected a gentler throttle to be kinder, and it is not: a writer that is faster than the link loses least if it is stopped dead. But
where all vCPUs write alike, that is an outage as long as the postcopy, and with no page served at all. We first took a half, which keeps more
of the guest working. The runs below showed that to be too slow, and a quarter was better on both workloads above, so it is a quarter now.

## Measured
**All of this and the next section is with a half. A quarter has been timed only in the simulator.** outrun-capped, six runs on a quiet machine:

| | postcopy, s | queries late, s | loader late, s | blackout, ms | total, s | source cores |
| --- | --- | --- | --- | --- | --- | --- |
| limit | 0.15 | 0.2 | 5 | 50 | 13 | |
| range | 0.024 to 0.036 | under 0.001 | **5.1 to 6.3** | 6.6 to 12.7 | 11.4 to **13.5** | 4.5 to 4.8 |

The simulator had foretold 2.8 to 3.5 s for the loader, and 9.0 to 9.9 s in all. We have not found where the other 3 s go.

Under random faults on a busy machine, 41 capped moves whose VMM could limit writers ran to an end without a cancel. 38 met their cap, and 3 stayed.

On a machine with a load of 60 to 115 on 32 cores, three runs met the limits on postcopy and blackout, but the link carried only 7.5 to 18.7 Gbit in
the two that we looked at. They took 16 to 43 s, with the loader late for 11 to 33 s and the queries for up to 0.48 s.

## Under QEMU
SQLite on two KVM vCPUs, with 128 MiB of rows, a link of 0.15 Gbit and a cap of 100 ms. The forecast without a throttle was 7 to 9 s. One run each, on a busy machine:

| | throttled, s | blackout, ms | postcopy, ms |
| --- | --- | --- | --- |
| all vCPUs, down to 6%: QEMU 7.2, and 10 | 29, 29 | 64, 63 | 0, 99 |
| a limit for each vCPU: QEMU 7.2 | 5.8 | 39 | 105 |
| the same, QEMU 10 | 5.4 | **13,938** | 707 |

The last was a surprise. QEMU keeps to a limit by having a vCPU sleep whenever its ring is full, and 16 MiB at 2.4 MB/s is 7 s. The forecast fitted
because the vCPUs slept. We infer that QEMU 10 cannot wake them for the pause, and that 7.2 can. At first the adapter then set no limit that meant over
100 ms of sleep, which is 160 MiB/s for each vCPU, and below that the agent fell back to slowing all vCPUs.

An independent audit noted that no test held a running guest to such a limit. We removed it, with the fallback. It worked only with a ring, which
[costs the dirty log](#why-kvms-dirty-ring-missed-writes) and can hang a vCPU, and only above that floor. All vCPUs are now slowed alike, ring or not.
With a ring, 16 MiB of rows, 0.1 Gbit and a cap of 100 ms, one move each on a busy machine:

| | throttled, s | down to | blackout, ms | postcopy, ms |
| --- | --- | --- | --- | --- |
| QEMU 7.2 | 18 | 6% | 95 | 0 |
| QEMU 10 | 19 | 3% | 454 | 69 |

The test of this on a link with a round trip of 300 ms took 39 to 51 s, since precopy often crawled at 3 to 8 Mbit of 100. We first blamed the 100 ms to which
`RoundTrip` holds its timeout, but lifting that changed nothing. The cause is that `Capacity` suspects contention on a busy machine, and then sends one frame
in each round trip. With that turned off, the test took 13 s. [It now does so more seldom](grants.md#moves-that-crawled).

## Why KVM's dirty ring missed writes
QEMU's log [had missed writes](../measurements/flaky-tests.md#after-many-changes-at-once) with a ring. With the log allowed again, `--verify` counted a missed block in 3 of 24
moves of the guest that only counts, and in none of 16 of SQLite. The kernel warned in `kvm_dirty_ring_push`, with all 4,096 entries in use, called
from its instruction emulator. KVM here emulates that guest's 16-bit code. Each emulated write pushes an entry, and we infer that it runs more of them
between two looks at the ring than the 64 that it keeps spare. SQLite runs natively.

It is not ours: under `set-vcpu-dirty-limit` alone, with no pageferry, the same guest stopped counting 4 times of 4, and had not gone on 1.4 s after the
limit was lifted. Our first test of the ring waited two minutes for it.

Real hardware emulates far less, but nothing tells us of an overflow. So the log stays off with a ring. That also settles the flag that
the log shares with QEMU's limit: the two are never on together.
