# With lending on 1 GiB pages, a spent budget waited for the wrong pages

**Fixed.** Cost: none. No figure of another scenario moves in the simulator.

**How it showed.** On a workload that we do not have, 78979d0c once had a fault p99 of 437 ms where b1b81e6d had 6.6.
We drew 200 workloads at random: one to three groups of 1 to 280 vCPUs, uneven, even or scanning, with and without a log or fixed passes.
In the simulator, 132 of them had over 100 faults on 1 GiB pages. Two of those went from 1.5 and 1.7 ms in b1b81e6d to 210 and 252 ms.
One is now [lend-over-budget-1g](../../../lab/scenarios/lend-over-budget-1g.json). That the unknown workload had the same cause is inferred.

**Cause.** When the budget is spent, the destination asks for up to four whole pages, and every vCPU that faults waits until one of them has been taken back.
So each time costs one long fault for each vCPU, and the p99 jumps from a round trip to a page's wire time once those are 1% of all faults.
What matters is how much of the budget the first page frees.

b1b81e6d sent the page that lacks least first. That is usually the one that has lent most, since bulk prefetches it.
49555902 then let no page count as heavier than the mean of those that wait, which is right where each vCPU waits for its own page. It went wrong here in two ways:
- Pages that were asked for later counted as the mean, and so passed a lighter one.
- Loans that are partly on their way are queued like pages of no bytes, and pull the mean toward zero. Each lane repeats a request, and a page keeps the earliest turn that any copy gave it.
  So the order came to depend on how many loans were queued at such a moment. This part is read from the code, and fits the trace.

In one trace, pages that had lent 12 to 22 MiB went ahead of one that had lent 95 and then all 256. The budget was spent six times, and twice with the fix.

**Options.** In the simulator. The last three columns are of 18 workloads that spend the budget, on four seeds each, and the ratios are geometric means against b1b81e6d.

| | lend-over-budget-1g on four seeds: p99, ms | its stall, s | runs of 72 with a p99 over 20 ms | p99 | stall |
| --- | --- | --- | --- | --- | --- |
| b1b81e6d | 1.5, 1.5, 1.4, 1.6 | 166 to 168 | 6 | 1 | 1 |
| the mean | 235, 336, 176, 2.2 | 235 to 423 | 8 | 1.29 | 1.05 |
| a mean that leaves loans out | 1.6, 218, 1.6, 2.2 | 170 to 298 | 5 | 1.06 | 1.02 |
| **no mean once the VM has borrowed** | 1.6, 1.7, 1.6, 2.0 | 170 to 172 | 2 | 0.86 | 0.99 |

Over all 132 workloads, b1b81e6d has 17 with a p99 over 20 ms, the mean 19, and the fix 17. Their p99 is 1.04 times b1b81e6d's with the fix and 1.12 without, and their stall 1.06 and 1.08.
On 2 MiB pages (61 workloads) the fix changes nothing, and p99 and stall are 1.08 and 1.05. The simulator now charges for the core's lock and for waking vCPUs, which b1b81e6d's did not.
We did not separate that from the rest.

**With real processes.** lend-over-budget-1g on seeds 1 to 3, the three builds in turn, with TLS on 32 cores. Unrelated tests crowded four of the cores during most of the runs. None was void. Every run was right in every byte.

| | p99, ms | faults | slowest, ms | `local_faults` p99, ms | stall, s | late, s |
| --- | --- | --- | --- | --- | --- | --- |
| b1b81e6d | 21, 18, 17 | 58,529 to 58,848 | 496, 368, 387 | 229, 232, 199 | 352, 317, 319 | 2.4, 2.2, 2.2 |
| the mean | **359, 374**, 16 | 31,787 to 60,185 | 379, 602, 394 | 348, 68, 192 | 430, 481, 321 | 2.3, 2.3, 2.2 |
| the fix | 18, 11, 17 | 57,132 to 60,967 | 364, 386, 421 | 243, 197, 252 | 328, 296, 334 | 2.3, 2.0, 2.3 |

All had a blackout of 2 to 4 ms and a total of 2.6 to 2.9 s. All miss the scenario's aim of 10 ms.

**What remains.** The jump itself is as in b1b81e6d: a guest that spends the budget often enough has a p99 of hundreds of ms on 1 GiB pages. A larger budget under `[lending]` should avoid it.
Having the destination say how much each page has lent would give a better order than what it lacks. That was not built.

**Wrong guesses.** That loans queue behind larger urgent batches or the hash pool's deeper lead, and that bulk's rest in a storm stops prefetching.
Twelve workloads written by hand for such causes showed no jump: only those near the 1% do.

**Test.** `AVmThatBorrowsGetsThePageThatLacksLeastFirst` in [fault_scheduler_test.cc](../../../src/core/transfer/fault_scheduler_test.cc).
