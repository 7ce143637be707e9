# The simulator, and what it found

**Problem.** The core, which makes a migration's decisions, has no threads or clock, and is easy to test alone. But most
of what can go wrong lies in how the agent's threads interleave around it.

**Options.** Poll both ends of a migration in a simple loop, which would hide lost wakeups and spinning. Or copy the
agent's threads as coroutines that can yield between any two calls.

**Choice.** The coroutines, on virtual time, with a seed that decides everything. The price was a second copy of the
agent's control flow.

> **Replaced.** The copy drifted from the agent, and is gone. The simulator now runs the shipped loops: see
> [one-driver](../decisions/one-driver.md).

Below, a *lane* is one TCP connection. *Urgent* lanes carry faults, and *bulk* lanes the rest. The *pacer* sends bulk at
the rate that it believes the link to have.

## Bugs in the core and the agent
No seed broke a promise about memory or ownership. The first 100,000 had 853 failures, all about time or progress.

| found | how | mended by |
| --- | --- | --- |
| A fault took its blocks away from a bulk lane, which picked them again before an urgent lane woke | a 2 MiB fault waited 69.7 ms where 26.4 would do; 297 seeds had slow faults | bulk skips what a vCPU waits for |
| One stall brought the pacer's rate down to a crawl: each late acknowledgement cut it by 3% | after a stall of 184 ms, a VM of 48 KiB was still copying 38 s later | a late frame cuts the rate to no less than 75% of the rate at which it was sent |
| Lanes that could send nothing woke at the deadline of every frame in flight | over 2,000 wakeups for nothing, in 4 seeds | such a lane sleeps until its acknowledgement |
| At 9 of 25 Gbit, bulk overran its bound again and again | 545 seeds had too much bulk ahead, nearly all of them at 9 Gbit | see below |
| After a cancel at the destination and a restart, the agent answered the source from its history on disk, and the source went away. The VMM then waited for ever for the source to confirm the cancel | 4 of 40,000 seeds | the history says that a confirmation is awaited |
| A destination had begun a move twice. The VMM of the attempt that the source never chose attached late, and overwrote the history's record that the VM had arrived | seed 2709739361: the source waited for ever | that record is never overwritten |

## The slow link
Two whole frames are just over 512 KiB, so at 9 Gbit the pacer may misjudge the queue by 233 µs in all. That has to
cover how early it sends a frame (the *lead*), how late a frame may be before it counts as late (the *tolerance*), and
its error in the rate over the frames not yet acknowledged. *Probing* is raising the rate while frames are on time.
- A smaller tolerance alone: 152 failures in 40,000 seeds, from 228.
- Also a shorter lead and gentler probing: 18 of 7,385 runs with a link fault. Fixed steps down in rate went too far,
  and the link fell under 85% busy.
- Stopping those steps at the rate that the receiver reported: 37 of 5,574, since the rate then stayed a little too
  high. Stopping at 92% of it works.
- A tolerance that shrinks with the rate looked best when threads ran on time, and was a wrong guess: with late threads
  the rate spiralled down, and 252 of 100,000 seeds never ended.
- Probing in proportion to the bytes sent was another: with mostly empty frames and late threads the rate sank and
  stayed down, and 1 of 100,000 handovers timed out.
- Kept: probing in proportion to time on the link, at 0.07% a chunk and 0.3% after 250 chunks on time, and a lead that
  shrinks with the square of the rate's share of the configured one. The margin is thin: with 0.5%, one of 9,260 runs
  failed.

## Where the checks were wrong
These were changed after they had failed. The bounds of 512 KiB, 5 ms and 85% were not.
- Urgent data on a bulk lane was counted as bulk, and urgent data that was already queued did not excuse a wait.
- Wire time left out framing (0.5%), and assumed that a throttled link is used in full, where only 85% is required. For
  a while a link that had recovered still counted as slow; [it no longer does](pacing-in-noise.md).
- The 50 ms that the pacer has to adapt start once what was queued at the old rate has left. For a while they also grew
  on slow links, which [the audit](../measurements/audit.md) undid.
- A VMM whose load waits 8.6 s for a 1 GiB page rightly makes the handover time out. A paused source that has lost both
  its VMM and the destination host rightly needs an operator.

## What was open
Seed 95426, which [an audit](../measurements/audit.md#the-last-runs) found, [is mended](pacing-in-noise.md). Five of 195,000 other seeds
once failed, and pass now.
- At 100 Gbit and 1 ms each way, a 1 GiB fault took up to 253 ms where 93.4 would do: seeds 2709700846, 2709710367,
  2709712029 and 2709726316. Their sockets held less than a round trip. The model now gives them more, as an operator
  would have to.
- With 16 lanes, a 1 GiB page and the bulk channel silent, the source woke over 2,000 times for nothing: seed 2709744352.
  Which change mended that is not known.

Besides:
- The VM's device state was one frame ([it no longer is](../decisions/state-in-parts.md)). 2 MiB of it held up another VM's fault for
  16.6 ms at 1 Gbit; the limit of 64 MiB would take 21 ms at 25 Gbit.
- One of the bugs that we plant to test the simulator was not caught, and was dropped: giving up a precopy frame as soon
  as its lane goes down. No seed that was tried made such a frame land after its successor.

## Full size
768 GiB on 2 MiB pages and 300 vCPUs, with a cut and a crash of both agents, took 4.6 minutes of virtual time and 38 s
of CPU. The source's core held 48.5 MiB beside a ledger of 3.05 GiB, and the destination's 186 KiB beside 24.1 MiB. On a
loaded machine, the longest call took 656 µs (the source's `poll_lane`), and making a core after a restart 7.3 ms.
