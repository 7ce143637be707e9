# Precopy leaves no needless storm

**Problem.** full-size (768 GiB, 300 vCPUs, a database and its log) had a fault p99 of 80 to 110 ms. Its rest fits the pause, so it should hardly fault at all.
A round of the sampler took 5 s, and the log comes round in 0.5. Its writers were measured at 0.11 GB/s, where they write 1.05. So the link seemed to have room, the log
went back into the passes for good, and those grew from 30 ms to 200.

## Four changes
| | what it does |
| --- | --- |
| watch | A round reads 16 GiB, and every stretch that is *watched*: one that has seemed rewritten, or lies up to 1 GiB ahead of a writer. A stretch counts as rewritten only if the round before read it too. A VM of up to 16 GiB is sampled as before |
| trial | A log that could have been left for read-ahead is put back on trial. If precopy would then end on passes that do not fit the pause, all of it is set aside again, for good |
| open | A sealed run that is over half of its region is opened, like one that is a 256th of the VM |
| reach | Up to 128 GiB of the dirty log are collected at once, and not 32 |

## On real processes
`./dev bench lab/scenarios/full-size.json` on a quiet EPYC VM of 32 cores, with TLS and fresh seeds, in turn with 099475bf. Each cell has three runs. None was void, and every byte was right.

| | faults | p99 ms | local p99 ms | stall s | blackout ms | late s | short pass ms | total s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 5,629, 4,382, 5,792 | 106, 102, 82 | 5.5, 3.9, 4.9 | 86, 67, 75 | 26, 34, 41 | 0.30, 0.25, 0.27 | 240, 194, 252 | 94, 96, 98 |
| watch and trial | 34, 21, 15 | 12.0, 13.3, 15.5 | 10.8, 11.6, 13.6 | 12, 14, 16 | **76, 86, 73** | 0.10, 0.20, 0.17 | 34, 37, 34 | 92, 98, 100 |
| and open | 21, 18, 9 | 2.6, 9.7, 5.6 | 0.1 | 0.06, 0.07, 0.09 | 41, 36, 48 | 0.07, 0.08, 0.10 | 38, 32, 34 | 88, 87, 96 |
| **and reach** | 23, 21, 18 | **2.6, 3.1, 2.9** | 0.1 | 0.09, 0.09, 0.07 | 44, 37, 34 | 0.09, 0.07, 0.07 | 27, 20, 24 | **92**, 85, **97** |

- The rows add up, so open and reach were not timed without watch. The trial never came into play, so the second row is the gain of watch.
- Watch alone makes the blackout worse, and must not ship without open. The guest's 16 GiB lie in regions of about 170 MB, none of which was long enough to be opened.
- With some 20 faults the p99 is the slowest. So reach's gain in the p99 may be chance. Its gain in the length of a pass is not.
- **Two runs of three still miss the limit of 90 s**, as all three did before. Most of that time is the first two passes.
- Some 4,000 local faults of 0.1 ms remain, in 0.09 s of stall. They were not traced.
- **full-size-rows gained nothing:** its p99 was 23, 23 and 31 ms, and is 24, 28 and 29, with 6,000 to 7,000 faults. Its passes settle at 130 to 155 ms, so its rest does not fit the pause, and it needs the fault path mended. Why they settle there was not traced.
- big-database and the smaller scenarios were not timed. In the simulator's table only full-size, full-size-rows, convoy and drain move by over 1%. full-size-rows takes 2.6% longer there.

## In the simulator
It took a probe to cost 30 ns, which hid the problem. A round of 5 s means 160. It also collects the log as slowly as QEMU, in 40 ms, and then full-size's rest never fits the pause. With 8 ms, on one seed at 768 GiB:

| | writers GB/s | faults | stall s | total s |
| --- | --- | --- | --- | --- |
| before | 0.11 | 8,044 | 20.3 | 73.8 |
| trial alone, as first written | 0.11 | 8,010 | 20.5 | 74.8 |
| trial alone | 0.11 | 29 | 0.62 | 74.6 |
| watch, trial and open | 1.05 | 33 | 0.03 | 70.2 |

**At QEMU's 40 ms these changes do not prevent the storm:** full-size has 8,466 faults before and 8,455 after. full-size-rows has 5,839 and 8,259, with a p99 of 2.6 and 1.8 ms and a stall of 5.3 and 8.2 s.
The former sampler put its log back, having taken 12.6 GiB of random writes for rewritten. Real hosts therefore still depend on the fault path.

## What failed, and what was left out
- **The first trial only changed its mind.** Putting back had cleared the marks, and the slow sampler did not renew them before precopy ended again, nine passes later. Now all that was ever rewritten is set aside at once.
- **Watching only what has seemed rewritten**, as the prototype did, would see a writer that moves through new memory once in 5 s, all at once. That is by reasoning, and was not run. Watching ahead of it, and not counting what was read long ago, avoid that burst. The second also takes the place of the prototype's rule against lone stretches.
- **A watch never ends.** With hundreds of GiB rewritten, rounds grow as long as they were, but no longer, and the sampler still takes a tenth of a core. Ending watches would lose a slow writer each time that it starts over.
- The prototype opened any run at a region's edge, which spends a system call on a run of two pages. Its other rules were not built: mapping written ranges first, ending only on a pass that fits, and sending while the last log is collected.

## The code
[needless-storm-trial.patch](needless-storm-trial.patch) adds the switches with which single changes were timed.
