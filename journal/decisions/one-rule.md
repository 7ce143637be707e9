# One rule ends precopy

**Problem.** Precopy could end in six ways, by a budget, patience, leniency, a count of growing passes and two kinds of short pass. Several had been fitted to one noisy run, and nobody could say which mattered.

**Choice.** Go on while the work shrinks by a quarter within each *trial*. Without a log a trial is one pass. With one it is 16 passes, or an eighth of the first pass's work. A pass of a quarter of the pause also ends it.

## In the simulator
A first form, with trials of a sixteenth of the first pass's time whatever the tracking, played 24 workloads in turn with the old rules, on one seed each. They were the untuned scenarios, the databases
at 10 to 25 Gbit, and others near the limit of convergence. Eighteen tied within 2% of the total time. The other six shaped the rule.

| | old rules | first form | what followed |
| --- | --- | --- | --- |
| Five without a log | | One more pass, 4% longer, and no gain | No trial without a log, and "bound by comparing" stays |
| Twice big-database's load | p99 13.1 ms in 8.5 s | 15.2 ms in 8.0 s | A longer trial |

| p99 ms, total s, at this multiple of big-database's load in 12 GiB | 1.56 | 1.7 | 2 |
| --- | --- | --- | --- |
| old rules | 2.0, 7.7 | 7.1, 8.1 | 13.1, 8.5 |
| **a trial of an eighth of the first pass's work** | 2.0, 7.9 | 6.0, 8.4 | 10.0, 9.2 |
| of a sixth | 2.0, 8.5 | 4.5, 9.1 | 8.9, 9.9 |
| a sixth, and the pause waits only if a whole pass fits, not 0.6 of one | 6.6, 8.5 | 6.0, 9.1 | 8.9, 9.9 |

So near the limit, a move takes up to 8% longer than it did, for a lower p99. A sixth would buy more, but cost 10% where it bought nothing.

## On real processes
The first form, on a quiet EPYC VM of 32 cores. One run each, so only a large difference would show.

| old rules; first form | faults | p99 ms | late s | blackout ms | total s | passes |
| --- | --- | --- | --- | --- | --- | --- |
| logged-database-2m | 47; 70 | 3.0; 2.7 | 0.01; 0.04 | 19; 22 | 8.5; 8.7 | 13; 27 |
| small-updates | 2,290; 2,136 | 6.2; 6.2 | 0.16; 0.15 | 41; 42 | 9.1; 8.8 | 22; 15 |

database-2m took a fourth pass there too, and 9.7 s against 8.9 to 9.6.

## What stays, and its figure
| rule | without it |
| --- | --- |
| The pause waits if 0.6 of a logged pass fits | 4,360 faults for 34, and 6.6 ms for 2.0, above |
| A pass that is bound by comparing is the last | The fourth pass above. It was not separated from the trial without a log |

Whether a pass fits our own pause is asked in `Switchover::fits_pause` alone. A cap or a manager's downtime is still judged by `PostcopyCap`, on a whole pass and all that was left out.
That is a limit which we must keep, where the other is a guess at whether waiting pays. The two were not merged.

## What it costs
- Passes that keep growing now get up to 16 tries and an eighth of the first pass's work, where they had 8 and a quarter.
- Precopy no longer picks a small pass to end on.
- The pause no longer takes the place of a short pass. That rule came from one run of real SQLite, which was not repeated. In the simulator it saved one or two passes of milliseconds, and added 1 ms of blackout.

[what-is-left-trial.patch](what-is-left-trial.patch) has the first form beside the old rules.
