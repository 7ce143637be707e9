# Precopy chooses which bytes are left

**Problem.** outrun's loader writes 4 GB/s through memory that 32 vCPUs read, on a link of 3.1. [A lap](precopy-order.md) left the fewest bytes that it could, but as
whole pages. Each fault waited for 32 of those, so the p99 was 22 ms. With N vCPUs waiting for b bytes each, the p99 is about N × b / rate + 0.7 ms.
The same bytes, spread over all pages, make b four times smaller.

Under a manager it was worse. Once postcopy was due and not yet ordered, passes left nothing out. The order then found a long pass half done, and the lap's work lost.

[Levelling in postcopy](levelling.md) was rejected because bulk has no time for it before the worst faults. Precopy has that time.

## Six changes
| | what it does |
| --- | --- |
| level | Each pass of a lap counts the stretches that it follows by what they lack. The next sends the heaviest down to one level, chosen so that this takes 20 ms. If the writers bring too little, the level falls, so there is always something to send |
| lead | The next pass is scanned while up to half of this one is still to be sent. Passes also grow by the time that the sweep has lately waited for scans |
| slack | A stretch is sent only if it is an eighth over the level |
| spare | Stretches that are set aside no longer count as found, when the scanner chooses how much of the log to collect at once |
| mean | Among faults, a heavy page is due no later than one of the mean size |
| await | While a manager permits postcopy and no throttle, laps go on until its order. A database's log stays aside for 10 s |

## On real processes
outrun on a quiet EPYC VM of 32 cores, with TLS and fresh seeds. The two took turns, and differ only by the patch's switches. No run was void, and every byte was right.

| | faults | p99 ms | slowest ms | late s | blackout ms | postcopy s | total s | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3,751, 3,665, 3,683 | 21.9, 20.8, 21.8 | 26, 23, 27 | 1.28, 1.18, 1.22 | 9 | 1.29, 1.18, 1.24 | 7.7, 7.5, 7.5 | 4.9 + 3.4 |
| levelled | 6,334, 6,334, 6,337 | 12.0, 10.6, 10.4 | 16, 14, 15 | **1.56, 1.30, 1.29** | 8, 7, 7 | 1.32, 1.19, 1.25 | 7.8, 7.5, 7.4 | 4.8 + 3.4 |

**That misses the limit of 10 ms, and queries are late for 0.1 to 0.3 s more.** Passes were later made shorter, as told below. That form has not been timed on real processes,
nor have full-size, full-size-rows and big-database with any of these changes.

**The floor.** The real link is 92% busy in precopy, levelled or not, mostly for late threads. That leaves 1.2 s where the simulator leaves 0.95. Over 6,144 pages and with 36 vCPUs, that is 7.7 ms.

## Each change by itself
In the simulator, on one seed. outrun's rows add up.

| outrun | p99 ms | late s | postcopy s |
| --- | --- | --- | --- |
| before | 18.9 | 0.94 | 0.96 |
| level | 23.1 | **1.09** | **1.10** |
| lead and slack, and a lap that ends when a 256th has come round, not a 64th | 15.7 | 0.94 | 0.96 |
| mean | **6.8** | 0.94 | 0.96 |

- Without lead the link idled 1 ms in each pass of 22. Without slack, a level that fell by one block made 6,000 pieces of 4 KiB, and one pass idled 11 ms. The two were not separated.
- Without mean, the few pages that the loader has just rewritten let all others pass for 21 ms, and are the p99. Strict order of arrival does as well here, but [loses in skewed storms](storm-order.md).
  By itself, mean takes four vCPUs that rewrite records of 512 KiB at random from 22 to 13.6 ms. At twice big-database's load it costs: a p99 of 12.1 for 11.5 ms and 10% more stall, though the slowest falls from 31 to 12.
- spare shows with 200 GiB of ballast, where postcopy falls from 1.19 to 1.11 s.

| with a manager who orders postcopy this long after it is due | faults | p99 ms | stall s | late s |
| --- | --- | --- | --- | --- |
| outrun, 100 ms: before; after | 3,792; 6,168 | 23.1; 7.1 | 35; 33 | 1.11; 0.97 |
| outrun, 2 s | 4,694; 6,162 | 24.1; 7.3 | 54; 35 | 1.66; 1.05 |
| logged-database-2m, 500 ms, which has no lap | 5,635; 137 | 3.9; 1.4 | 12.4; 0.11 | 0.25; 0.07 |

With the loader twice as fast, the p99 falls from 26 to 12.6 ms. No manager was timed on real processes.

**Which idleness lengthens passes.** At first any did. The 7% that late threads cost then made real passes 57 ms long, with as many more whole pages. Ignoring an eighth of each pass
took postcopy to 1.36 s with 200 GiB of ballast. So now only waits for scans count. **In the simulator that is worse than counting all:** 1.21 s against 1.11 with ballast, where it was 1.13
unlevelled, and 12.6 ms against 7.3 with an order after 2 s. Other changes came between those runs, and the cause was not traced.

outrun-capped's blackout in the table of figures rose from 2.4 to 13 ms. Its last throttled pass now takes 59 ms, of which 0.6 fits the pause, so the pause sends the rest. It has no faults where it had 32 to 69, and ends 12% sooner.

## Where levelling lost, and is not used
| | unlevelled; levelled | why |
| --- | --- | --- |
| No dirty log | Postcopy 1.14; 3.56 s, or 1.63 with longer passes | Each pass compares every page that a query has written |
| Pages of 1 GiB | Late 0.33; 0.38 s. Slowest 314; 390 ms. But the p99 was 105; 33 | Short passes send the rest of memory again and again |
| A database's log, at 17 Gbit | Late 0.36; 0.71 s. But the p99 was 5.0; 3.3, and stall halved | The same. Nobody but its writers faults on a log |

It is still used, at that cost, for a loader that has over a quarter of the VM to itself: p99 3.1; 1.6 ms, postcopy 0.71; 0.81 s. We cannot see whether others read there.

## The pause's order gains nothing
A model had promised 5.3 ms for 9.2 if the pause levelled the heaviest pages, in place of sending the lightest first. Both were run beside address order, with a manager who leaves the VM paused for 30 ms.

| p99 ms | address order | lightest first | heaviest levelled |
| --- | --- | --- | --- |
| twice big-database's load | 12.1 | 12.1 | 12.1 |
| records of 512 KiB | 13.1 | 13.1 | 13.6 |
| outrun | 7.1 | 7.1 | 6.8 |
| thin-storm, without a manager | 3.8 | 3.8 | 3.8 |

In the first three, the pause carries an eighth of what is left at most. A longer pause would only flatter the p99. So lightest first is deleted, and nothing replaces it.

## Without a log, comparing runs further ahead
database-2m compares 2 MiB for each fault. The hash pool stopped once 1 MiB was ready, which is half a page of the database's log, so the pool and the link took turns. One real run each:

| ready, MiB | a job, MiB | also | faults | p99 ms | slowest ms | late s | blackout ms | total s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | share | 7,985 | 7.8 | 11.4 | 1.46 | 4 | 9.6 |
| 8 | 1 | share | 8,173 | 5.6 | 9.1 | 1.16 | 6 | 9.4 |
| 8 | 4 | share | 7,958 | 5.8 | 12.2 | 1.06 | 4 | 9.2 |
| 8 | 2 | share, 12 threads | 8,124 | 5.3 | 8.7 | 0.92 | 4 | 8.9 |
| 4 | 2 | share, bulk as deep, a fourth pass | 8,140 | 5.4 | 8.8 | 0.94 | 4 | 9.7 |

All took about 5.8 + 3.7 cores. *Share* chooses the pool by a decaying share of changed blocks, so that one page of the log does not turn it off.
It gained nothing by itself against an earlier 7.6 ms, and was left out. The product has 4 and 2 MiB. **That very combination has not been timed.** Without share, two void runs gave 13.4 ms with 1 MiB ready and 9.0 with 8.

## The dry run's p99
It is the formula above. N is the VMM's threads that ran during the sample, and b the mean over the pages that the last pass has to deal with on paper. Hot pages lack more and are
touched more, and a guest that seldom faults never has all its vCPUs waiting. It has not been compared with real moves.

## The code
[what-is-left-trial.patch](what-is-left-trial.patch) applies to f2c1c165. It has the switches, and both orders of the pause.
