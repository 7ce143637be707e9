# VMs that share a link take turns

## The problem
An agent shared its link by bytes among up to 32 moves. A heavy writer with half of the link dirties twice as much in each pass, so one that
converges alone does not beside another. Many moves at once also cost cores, and a paused VM waited behind the precopy of all others.

## What was measured
In the simulator, on seed 1, before and after this change alone. The databases are `big-database` with 12 GiB each. The figures are the worst VM's.

| | all have left, s | fault p99, ms | faults | late, s | blackout, ms |
| --- | --- | --- | --- | --- | --- |
| One database | 5.8 | 2.1 | 24 | 0.01 | 22 |
| Two, from one host | 16.9 → 11.4 | 18.9 → 2.0 | 7,890 → 24 | 0.38 → 0.01 | 8 → 22 |
| Two, from two hosts | 17.0 → 11.4 | 18.9 → 2.0 | 7,921 → 26 | 0.39 → 0.01 | 8 → 22 |
| One `outrun` | 7.0 | 18.9 | 4,534 | 0.94 | 3 |
| Two | 13.4 → 13.9 | 26 → 21 | 6,304 → 4,493 | 4.8 → 1.0 | 3 → 3 |
| `drain` | 8.3 → 7.6 | 2.0 → 2.0 | 172 → 95 | 0 | 8 → 6 |
| `convoy` | 9.3 → 8.5 | 2.0 → 1.9 | 327 → 100 | 0.02 → 0 | 36 → 11 |
| `fast-drain` | 3.2 → 3.0 | | 0 | 0 | 3 → 3 |

Each VM now fares as it does alone. The databases' blackout is longer because their rest fits the pause again.
None of this has been timed on real processes. The simulator never showed their long blackouts, so it cannot show that those are cured.

## The choices
Only the design that ships was built. The others were ruled out by reasoning.

| question | chosen | ruled out |
| --- | --- | --- |
| Wait, or take what is left of the link? | Wait before the first pass, with the dirty log off if the wait is at the source | Priority alone. Where cores are the limit the link is never full, so all would run |
| How is a heavy writer known? | By the sampler's probes, after 100 ms | By its second pass, which is too late. By its size, which says nothing of `outrun` |
| How does a paused VM get the cores? | Other precopy takes no work, neither on lanes nor in the hash pool. Scans stop with the sweep | A higher weight on the link, which frees no core at 100 Gbit |
| Two ends | Ask the destination only while there is room at home, and free that room on a "wait". After losing it three times, keep asking | Holding the room while waiting, which lets one busy destination stop a whole host |
| When does a turn end early? | By work done, which covers a stalled, slow or silent peer alike | A rule for each |

## Wrong guesses
- Moves with `--precopy-passes` first stood still for another's whole postcopy. That broke the rule that an operator's word overrules waiting. They now stand still for 100 ms.
- A destination first worked its answer out anew each time. VMs that start together all learn their weight at the same moment, and a "go" was taken back 0.2 µs after
  it had been sent, so three moves ran. Sending a VM to the back of the line when its weight changed did not cure it. A "go" now binds.

## The planner
**This section is of 39ed58a4, of which only [the judge of stalls](unattended-rollouts.md) is merged.** [The port](porting-the-data-path.md#the-planner) says what the planner does.

It started 8 moves on a link, 2 of them big. The agent now copies two at a time, so more would only hold room at their destinations. A deadline dropped the precopy of all at once, and now does so for one after another.

One move with a fault p99 over 50 ms paused a cell, which has hundreds of large VMs. A p99 also says nothing of how many faults there were. A rollout now counts the moves in which one vCPU stood still for over a second in all,
and pauses at 20 of 100. If one VM in twenty always does so, a limit of 10 would be reached by chance in 3% of all hundreds, and 20 in one of ten million.
`--max-fault-p99` stays, for stored plans and for trials. Its default is an hour and not zero, which a planner of 7d03e6b5 refuses.

[turns-in-the-simulator.patch](turns-in-the-simulator.patch) has a family of seeds that checks all this. It passed 200 seeds and caught three planted bugs, but has not been built since, and is not merged.
