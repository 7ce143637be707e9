# How we measure

**Problem.** Figures slipped without anyone noticing. One scenario had a fault p99 of 2 ms in one run and 100 in the next, most ran once,
and the machine's own host held some runs up. Our largest VM on huge pages had 48 GiB, where the target has 768.

**Choice.** Ballast makes the real agents move 768 GiB. A run that the machine disturbed is void, by rules that the mover cannot trigger.
Two commits run in turn, and a permutation test says which figures differ. [The lab's README](../../lab/README.md#the-scorecard) has the commands.

## Ballast
| to move 768 GiB with 128 | |
| --- | --- |
| The simulator | It has no locks and no lack of cores, which are what hurts at that size |
| A thin VM on 4 KiB pages | Holes are never read, and the target has huge pages |
| 31 regions that map one file of 24 GiB, after the live memory | The first experiment, within the old limit of 32 regions. It took 80 GiB, and since the live memory came first, scanning never overlapped sending |
| **97 such regions, among 31 slices of the live memory** | 48 GiB. It takes a limit of 128 regions |

A VMM sends its regions' descriptors in one message, which holds 253, so 128 needs no new format, and VMs of up to 32 regions are sent as before.
250 regions would have saved only 8 GiB more. `Layout` searched its regions one by one for each chunk, so it now has a table: otherwise the lab would have timed its own trick.

Shared backing would corrupt a real VM. A setting that allows it could be set by mistake, and so could a compiler flag. So the rule is a function in a file of its own,
and only the lab links another in its place. The guest needs that too, since libpageferry makes the same check.

**What ballast does not show.**
- *Allocating.* The destination's kernel zeroes 24 GiB and not 768, which at 12 GB/s would take one core a minute.
- *Sending.* Ballast is zeros, so the first pass is bound by reading. Real data would take over four minutes at 25 Gbit.
- *Writes all over the VM.* All are in the 16 GiB, so a step that skips clean ranges has an easier time than in a real database, and page tables and caches are warmer.
- *Every wrong byte.* The file is checked for zeros at the end. A stray write into ballast is missed if zeros for another of its regions overwrite it, and so is ballast that was never sent. The live memory is checked in full.

It also costs something that is not real: no scan or `CleanBitmap` crosses from one region into the next, and some checks visit all 128.

The first run of full-size, with TLS, was right in every byte. It was void, with 2.7% of steal, so these are only sizes.

| total s | postcopy s | faults | their p99 ms | late s | blackout ms | the agent's memory | the whole run | reserving its pages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 69 | 2.4 | 10,000 | 94 | 15.6 | 104 | 3.4 GiB | 74 s | 33 s, and 18 s later on |

full-size-busy, in one run that was not void, had a p99 of 3.05 ms over 1,773 faults, nothing late, and a blackout of 86 ms. It took 54 s.

## Void runs
The limits are in [the format](../../lab/scenarios/README.md#void-runs). Leaving bad runs out by eye would hide the very runs that we look for, so the rule may use nothing that the mover can cause.
- The emulator's lateness counts only where it has cores of its own. On a small machine a greedy agent could make it late.
- A wrong answer, a crash or a hang is a failure even in a void run, and is never replaced. Nor is a miss of a limit that no clock measures.
- A sixth void run ends the scenario as *not shown*, so nobody can run until the result is good. Every void run is printed with its figures.

On the day of the comparisons below, 36 of their 51 runs were void, though our machine ran nothing else. The rule does sort them:
the 15 others had a p99 of 2.6 to 5.2 ms, and the void ones of 3.0 to 32.

## Telling a change from noise
Firecracker runs two builds on one machine, and reports a change of over 5% with p < 0.01 in a permutation test. We have at least 14 figures in each scenario, and few runs.
Five runs against five can be dealt out in 252 ways, so the least two-sided p is 0.008.

| option | |
| --- | --- |
| Test each figure by itself | Too many false alarms: see below |
| Divide the limit by the number of figures | Nothing could be shown with fewer than seven runs each |
| **Compare each figure with the clearest difference that any figure shows in each deal** (Westfall and Young) | The chance of any false verdict in a scenario stays under 1%, and five runs can still show a change |

Figures are taken as logarithms, since one p99 of 100 ms would otherwise drown the rest. The runs go in the order ABBA, so that a drift favours neither side.

We drew runs with 16 figures: a steady time, 14 that vary by 30%, and a p99 that is bad one time in three.

| runs each | false alarms, each figure by itself | all together | a slowdown of 10% is found, if the time varies by 1% | 2% | 3% | 5% |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 11% of 2,000 | 0.75% | 87% of 200 | 67% | 34% | 9% |
| 7 | 13% of 500 | 0.8% | 100% | 100% | 88% | 21% |

We had expected five to do. But there a single other deal that looks as clear is enough to hide a change, and a p99 with two modes often supplies it.
So the default is seven. The 1% is for each scenario: over all 39, about one comparison in three will have a false verdict somewhere, so repeat a surprise.

### With real runs
The VM had 2 GiB, and moved by pure postcopy with 64 vCPUs that fault. A run takes under 4 s. The planted slowdown was a commit whose agent caps its rate at 22.5 Gbit.

| batch | runs that were not void | verdict |
| --- | --- | --- |
| The slowdown, first | 3 and 2 | Not shown: six were void |
| The slowdown, second | 5 and 5 | **Worse** in `postcopy_s` (0.718 to 0.802) and `total_s` (0.766 to 0.854), both with p = 0.008. The other 12 figures: not shown |
| A commit against itself, four batches | none | Not shown: six were void in each |
| Later, storm-2m on the same code twice: 7 runs each, and 2 void | none | None. The least p was 0.6 |

Those last 24 runs, taken together in spite of being void, show no difference in any figure: the least p is 0.96, though the medians of the slowest fault differ by 48%.
