# Earlier figures

These are from before deltas and the present control of the link. [docs/performance.md](../../docs/performance.md) has later runs of the same scenarios.

Each of 19 [scenarios](../../lab/scenarios/README.md) ran five times in a row on commit 85b3b1e, with fresh
seeds, and no run was left out. **All 95 runs were right in every byte, and met all their musts.**
`./dev bench FILE --runs 5` repeats one. Figures are of that commit unless another is named.

The machine was a VM with 32 AMD EPYC cores. TLS was on, memory was on hugetlb, and traffic went
through the link emulator, at 25 Gbit and 200 µs each way. The VM ran nothing else, and its host was quiet: in
the five rounds, of about 210 s each, its cores together waited 2 to 8 s for the host's.
[On a busy host, musts are missed](#on-a-busy-host).

## With whole pages
The baseline is commit 92447ca. On busy-2m it ran in turn with the rounds. † marks earlier runs of it on the same
kind of machine: three of lone-fault-2m, light-storm-2m, database-2m and each 1 GiB scenario without a cut,
and one of the rest. Figures are of a scenario's first VM. The floor is what the wire or the outage takes.

| scenario | figure | floor | must | aim | baseline: median (range) | now: median (worst) |
| --- | --- | --- | --- | --- | --- | --- |
| busy-2m | fault p99 ms | about 2.2 | < 5 | 3 | 3.08 (3.02 to 3.25) | **3.13** (3.40) |
| | link busy % | | 90 | 97 | 92.6 (89.4 to 96.5) | **97.1** (95.9) |
| | blackout ms | | 50 | 10 | 2.7 (2.6 to 5.2) | **3.0** (4.6) |
| | total s | | | | 14.7 (14.6 to 15.3) | **12.4** (12.8) |
| lone-fault-2m | fault p99 ms | 1.07 | < 5 | 1.4 | 2.18 (1.99 to 2.25) † | **2.16** (2.36) |
| lone-fault-1g | slowest fault ms | 344 | 348.6 | | 358.5 (348.2 to 440.8) † | **345.6** (345.8) |
| storm-2m | slowest fault ms | 201.7 | 215 | 206.7 | 203.5 † | **199.4** (201.7) |
| shared-link | fault p99 ms | 1.07 | < 5 | 2.5 | 4.52 † | **2.80** (3.34) |
| noisy-neighbours | fault p99 ms | 1.07 | < 5 | | 3.57 † | **2.67** (3.04) |
| light-storm-2m | slowest fault ms | | 60 | 20 | 68.0 (62.3 to 71.1) † | **22.3** (23.8) |
| light-1g | postcopy s | | 1 | | 0.60 (0.46 to 0.64) † | **0.26** (0.29) |
| | slowest fault ms | | | 120 | 371.6 (370.9 to 403.2) † | **151.4** (182.0) |
| database-2m | total s | | 13.7 | | 18.9 (18.1 to 18.9) † | **10.7** (11.0) |
| | postcopy s | | 3.5 | 2 | 1.68 (1.47 to 1.76) † | **1.18** (1.20) |
| | slowest fault ms | | 100 | | | **9.1** (10.8) |
| | stall s | | | | 79.3 (75.3 to 82.0) † | **39.8** (40.5) |
| slow-link | fault p99 ms | 2.26 | < 5 | 3 | 3.41 † | **3.11** (3.46) |
| stuck-bulk | fault p99 ms | 1.07 | < 5 | | 2.72 † | **2.60** (2.63) |
| cut-urgent | slowest fault ms | | 200 | 75 | 78.9 † | **60.4** (72.4) |
| cut-1g | slowest fault ms | 344 | 480 | 360 | 531 † | **354.9** (356.2) |
| dark-link | slowest fault ms | 1000 | 1500 | 1100 | 1272 † | **1015.9** (1028.4) |
| kill-agents | slowest fault ms | 200 | 1000 | 300 | 281 † | **252.2** (274.4) |
| cancel | outcome | | cancelled | | | cancelled |

![Each run of four scenarios, at the baseline and now](performance.svg)

`./dev trial plot performance.csv performance.svg` draws this.

- Against the baseline, light-storm-2m is three times as fast, the database has half the stall in 57% of
  the time, and busy-2m's link is fuller. **The fault p99 of busy-2m and lone-fault-2m is no better.**
  In busy-2m the source uses 3.7 to 4.2 cores against 2.8 to 2.9, for a shorter time.
- The floor of storm-2m holds only if all 300 pages are asked for at one instant with none under way.
  Four runs were a little under it.
- With `precopy_passes` 0, the database's stall was 329 s, and its postcopy took 5.8 s, over the
  scenario's 3.5 (one run, on commit 7a4cdc0).
- [Other workloads](other-workloads.md) have single runs. A storm of 300 vCPUs on 4 KiB pages has a p99 of 8 to 10 ms.
- **A kernel queue** was measured only on [an earlier commit and a crowded machine](kernel-queue-size-and-cost.md).
  Through `tc tbf` dropped to 9 Gbit, 0.2% of samples of the backlog were over
  512 KiB, against 41% with no bound. At 25 Gbit TCP did not fill the link, so that case shows nothing.
  The largest backlog was over 512 KiB in every run, and the fault p99 over 5 ms (11.5 to 77 ms).

## With a dirty log
The same kind of machine, with whole pages. Scenarios ran with TLS, and SQLite and QEMU without.

| be794f0, on a fairly quiet host | runs that met every must | fault p99 ms | late s | blackout ms | total s |
| --- | --- | --- | --- | --- | --- |
| logged-database-2m | 5 of 5 | 2.2 to 3.3 | 0.03 to 0.15 | 15 to 20 | 10.7 to 11.6 |
| before the log, three runs | 0 | 7.4 to 8.3 | 1.2 to 1.4 | 3 | 10.7 to 11.0 |
| big-database | **1 of 3** | 2.6, 44 and 77 | 0.16, 0.24 and 0.63 | 30, 112 and 35 | 28 to 32 |
| before the log, three runs | 0 | 38 to 40 | 2.4 to 2.7 | 5 to 6 | 29 to 30 |

The cores waited 3 to 29 s for the host's in each minute. The pause now [sends what is left](../decisions/short-passes.md),
which is why it is longer. Nine of the earlier scenarios ran once there, and met their musts: busy-2m had a p99 of
3.07 ms and took 12.5 s. database-2m, which has no log, stalled less than before (30 s against 40), but its p99 rose to 11 ms.

| five runs of 074fd55, on a very busy host | fault p99 ms | late s | blackout ms | total s |
| --- | --- | --- | --- | --- |
| logged-database-2m | 6.9 to 15 | 0.43 to 1.5 | 11 to 26 | 14.5 to 22 |
| big-database | 57 to 189 | 0.96 to 2.7 | 25 to 45 | 36 to 57 |

**All ten runs missed their musts.** In each round, of about 130 s, the cores together waited 365 to 871 s for the
host's. These VMs dirty memory at over four fifths of the link's rate, so a link that idles keeps them
from converging. On that host the other 18 scenarios ran once each, all right, and 10 missed a must. busy-2m ran three
times in turn with 6adcdff, and missed on both: p99 6.6 to 10.5 ms against 5.8 to 8.8.

[SQLite on KVM](../../lab/database/README.md), one run each of 074fd55. pageferry's runs met a busier host than QEMU's.

| | | outage s | slow s | lost s | blackout ms | throughput in precopy |
| --- | --- | --- | --- | --- | --- | --- |
| uniform-2m | pageferry | 1.02 | **2.84** | **3.86** | **22** | 69% |
| | QEMU's postcopy | 4.18 | 4.61 | 5.92 | 281 | **71%** |
| | QEMU's auto-converge | **0.41** | 6.12 | 6.17 | 247 | 55% |
| skewed-2m | pageferry | **0.14** | 2.29 | 2.90 | **18** | 65% |
| | QEMU's postcopy | 4.93 | 5.28 | 5.84 | 266 | **82%** |
| | QEMU's auto-converge | 0.32 | **1.64** | **2.88** | 238 | 75% |
| skewed-1g | pageferry | 0.99 | 3.12 | 3.73 | 31 | 67% |

A thin VM of 768 GiB moved in 13.8 s, with a blackout of 38 ms and 0.33 s of postcopy, and each host held 8.15 GiB.
In `./dev bench qemu`, with 8 threads on 2 MiB pages, the medians of three runs were a fault p99 of 6.5 ms against
QEMU's 25, a blackout of 35 ms against 44, and a client's p99 of 9.4 ms against **6.1**.

## Aims that were missed
[The journal](../measurements/missed-limits.md) says what stands in the way.

| scenario | aim | runs that missed | their figures |
| --- | --- | --- | --- |
| busy-2m | fault p99 3 ms | 5 | 3.01 to 3.40 |
| | link 97% busy | 2 | 95.9, 96.4 |
| | 3 cores at the source | 5 | 3.7 to 4.2 |
| | 3 cores at the destination | 5 | 3.1 to 3.4 |
| | most bulk ahead 512 KiB | 5 | 578 to 979 |
| lone-fault-2m | fault p99 1.4 ms | 5 | 2.06 to 2.36 |
| | most bulk ahead 512 KiB | 1 | 630 |
| shared-link | fault p99 2.5 ms | 5 | 2.73 to 3.34 |
| | most bulk ahead 512 KiB | 5 | 528 to 1,011 |
| light-storm-2m | slowest fault 20 ms | 5 | 21.3 to 23.8 |
| light-1g | slowest fault 120 ms | 4 | 137 to 182 |
| slow-link | fault p99 3 ms | 5 | 3.06 to 3.46 |
| lend-storm-2m | fault p99 2 ms | 5 | 3.92 to 4.43 |
| lend-storm-1g | fault p99 2 ms | 5 | 3.60 to 4.39 |

## Three sources
Three hosts send to one (`./dev bench lab/trials/three-sources.json`). These runs are of
commit f81e8c8, on the same kind of machine. **The last two missed the 90%, and the p99 of one VM or more.**
In the last, the host held the machine up for 39 s.

| | must | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| the first VM's fault p99, ms | < 5 | 3.31 | 3.98 | 4.94 |
| link busy, % | 90 | 92.0 | **89.4** | **87.6** |
| bulk ahead p99, KiB | 512 | 332 | 325 | 505 |

[Later runs](../replaced/faults-still-due.md) had the link 90 to 92% busy, and most of them missed the p99.

## On a busy host
The limits need cores that run when they are asked to. In five rounds on commit 7e6a43a the host held the
machine up for 12 to 132 s, and [8 of the 95 runs missed a must](../measurements/missed-limits.md#musts-on-a-busy-host),
at worst with a fault p99 of 27 ms. Both the code and the host differ from the rounds of 85b3b1e, so neither alone has the credit.
On a slightly earlier commit, a host that held one run up for 321 s made database-2m take 37 s, and one that held
another up for 61 s gave lend-database-2m a p99 of 6.1 ms, and of 23 ms for local faults.

## With page lending
These vCPUs run on parts of pages ([lending.md](../../docs/lending.md)). The baseline cannot lend.

| scenario | figure | must | aim | median (worst) | stall, s |
| --- | --- | --- | --- | --- | --- |
| lend-storm-2m | fault p99 ms | < 5 | 2 | **4.21** (4.43) | 2.2 |
| lend-storm-1g | fault p99 ms | 10 | 2 | **3.75** (4.39) | 2.4 |
| | slowest fault ms | | 10 | **4.1** (4.9) | |
| lend-database-2m | fault p99 ms | < 5 | | **3.41** (3.66) | 96 |
| | local fault p99 ms | 5 | | **3.20** (4.97) | |
| | slowest fault ms | | | **128** (224) | |
| | share of operations done in postcopy | | 0.5 | **0.55** (0.51) | |

Lending cuts the stall of storm-2m from 90 s to 2.2 s, and more than doubles the database's. Its margins are
thin: on another machine, and a slightly earlier commit, one run of lend-storm-2m in seven had a p99 of 5.00 ms.

## Size, cost and a throttled link
These are single runs of `./dev trial` on commit 7a4cdc0, on the same kind of machine and with TLS.

| busy-2m at | blackout, ms | fault p50, p99 and slowest, ms | link busy | extra memory, MiB | allowed |
| --- | --- | --- | --- | --- | --- |
| 4 GiB | 2.8 | 1.92, **5.05**, 5.8 | 95.0% | 52 | 276 |
| 16 GiB | 7.1 | 1.81, 3.79, 15.4 | 96.2% | 102 | 338 |
| 48 GiB | 3.9 | 1.92, 4.52, 29.8 | 94.9% | 234 | 502 |

- **Size.** The blackout and the median fault do not grow, but the slowest fault did. Extra memory grows
  by 4.1 MiB for each GiB. The smallest VM's p99 is over 5 ms. The host held these runs up for 21 s in
  all, and nothing larger was run.
- **Cost.** An idle agent takes 0.03 to 0.04% of a core. Over bare loopback, 3, 6 and 8 lanes carry 25, 46
  and 56 Gbit, for 2.8, 5.4 and 7.3 cores at the source and 2.6, 5.0 and 6.4 at the destination.
- **A silent drop to 9 Gbit.** The bound on bulk held again after 49.5 ms with bulk alone, where 50 are
  allowed, and after 12.6 ms with faults. The full rate was back 37 and 26 ms after the link's.
- **A link of 0.4 Gbit that is taken for 25.** No lane reconnected, and the link was 98.8% busy. Bulk ahead
  reached 4,906 KiB in the first second and 170 KiB after it. The slowest fault took 118 ms, against 49
  with the right rate.

## Against 8d4960d
In single runs on quieter hosts, some commits before it, these met their musts: shared-link (2.67 ms), stuck-bulk (2.47), noisy-neighbours (3.67),
lend-storm-2m (4.87) and outrun (1.31 s), but not lend-database-2m (10.1 ms).

- **Worse than [before](#with-whole-pages):** busy-2m's link is 93% busy where it was 97%, and it takes 4.6 and 3.7 cores. lend-database-2m's p99 was 3.4 ms.
- big-database had a p99 of 2.7, 3.1 and 5.4 ms [before the link's control was replaced](../decisions/precopy-order.md). The cause of this run's 190 ms is not known.

## The figures of 8d4960d
These are of the older data path. Commit 8d4960d, on a VM with 32 AMD EPYC cores that ran nothing else, over the emulated link of 25 Gbit and 200 µs each way. Scenarios ran with TLS and SQLite
without, and only the `lend-` scenarios lend pages. No run was left out, and all were right in every byte. **Most ran once, so no limit is shown to hold five times in a row, and several are missed.**
"Held" is how long the cores together waited for the machine's own host during that group of runs.

### SQLite on KVM
[12 vCPUs in a VM of 12 GiB](../../lab/database/README.md). *Outage* is the time under a tenth of normal throughput, *slow* the time under half, and *lost* the work lost.
pageferry's figures are the median and the worst of three runs, and QEMU's are of one. Held: 49 s in 264 for QEMU's runs and pageferry's first, and 12 s in 169 for the rest.

| | | outage s | slow s | lost s | blackout ms | total s | link GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| uniform-2m | pageferry | 0.25 (0.27) | 1.04 (1.15) | 2.33 (2.46) | 26 (26) | 5.1 | 10.3 |
| | QEMU's postcopy | 4.11 | 4.93 | 6.30 | 278 | 9.7 | 18.5 |
| | QEMU's auto-converge | 0.98 | 5.21 | 6.08 | 286 | 11.9 | 22.0 |
| skewed-2m | pageferry | 0.22 (0.27) | 0.60 (0.85) | 2.21 (2.42) | 25 (25) | 4.6 | 9.5 |
| | QEMU's postcopy | 4.10 | 4.47 | 5.16 | 256 | 9.6 | 18.1 |
| | QEMU's auto-converge | 0.35 | 1.48 | 2.67 | 273 | 9.2 | 17.4 |
| skewed-1g | pageferry | **0.36 (0.78)** | 0.71 (1.12) | 2.29 (2.45) | 25 (28) | 4.7 | 9.5 |
| | QEMU's auto-converge | 0.31 | 2.12 | 3.44 | 154 | 10.7 | 19.0 |

On 1 GiB pages auto-converge had the shorter outage. On 2 MiB pages no vCPU waited for the network, and on 1 GiB the fault p99 was 6 to 8 ms. The aim of 0.05 s is missed: what is left
is mostly [the dirty log's traps](../decisions/deltas.md#what-is-left-of-sqlites-outage). A plot, since redrawn, was of single runs of the same code on another machine, where auto-converge lost less work on skewed keys (1.2 s against 1.6).

### Scenarios
| scenario | fault p99 ms | slowest ms | blackout ms | late s | postcopy s | total s | musts missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *Held 21 s in 163* | | | | | | | |
| busy-2m | 3.10 | 4.0 | 3.6 | 0 | 5.58 | 13.1 | most bulk ahead 3,118 KiB (3,072) |
| small-updates | no faults | | 45 | 0.12 | 0.01 | 9.0 | |
| logged-database-2m | 2.77 | 2.8 | 15 | 0.22 | 0.78 | 8.9 | |
| logged-database-1g | 172 | 433 | 5.9 | 0.57 | 0.44 | 9.7 | slowest (348.6), late (0.5) |
| outrun | 24 | 28 | 9.9 | 1.41 | 1.407 | 7.8 | postcopy (1.4) |
| outrun-capped | no faults | | 18 | 3.79, the loader's | 0.004 | 10.5 | |
| database-2m | 9.8 | 13 | 5.4 | 1.50 | 1.24 | 11.7 | |
| lone-fault-2m | 2.25 | 3.7 | 4.1 | 0 | 5.93 | 6.5 | |
| lone-fault-1g | 345.6 | 345.6 | 2.0 | | 2.81 | 3.1 | |
| storm-2m | 194 | 199.4 | 7.8 | | 2.96 | 3.3 | |
| *Held 12 s in 169, and 2 in 39* | | | | | | | |
| small-updates | 5.34 | 6.1 | 43 | 0.18 | 0.01 | 8.8 | p99 (5) |
| small-updates | 4.08 | 7.5 | 44 | 0.25 | 0.01 | 9.9 | local p99 5.02 (5) |
| big-database | 190 | 227 | 45 | 0.45 | 0.62 | 29.4 | p99 (5), slowest (100), late (0.3) |
| *Held 2 s in 94* | | | | | | | |
| packet-busy-2m | 4.11 | 19 | 4.4 | 0 | 6.22 | 14.8 | link 86% busy (90) |
| packet-lone-fault-1g | 348.2 | 348.2 | 2.1 | | 2.92 | 3.2 | |
| packet-shallow | 3.51 | 4.1 | 2.4 | 0 | 3.01 | 3.3 | |
| packet-lossy | 5.95 | 10 | 2.6 | 0 | 3.10 | 3.4 | |
| packet-tenants | 20.6 | 53 | 3.6 | 0.03 | 5.83 | 13.0 | p99 (15) |
| packet-priority | 27.4 | 36 | 3.1 | 0.06 | 5.64 | 12.1 | p99 (5) |
| packet-three-sources | 5.14 | 6.1 | 2.5 | 0 | 5.92 | 6.2 | two VMs' p99 (5), link 70% busy (90) |
| *Held 82 s in 168* | | | | | | | |
| shared-link | 24.0 | 35 | 16 | 0.30 | 4.31 | 4.7 | p99 (5), link 68% busy, bulk ahead |
| stuck-bulk | 6.36 | 10 | 3.9 | 0 | 4.01 | 4.3 | p99 (5) |
| noisy-neighbours | 6.89 | 10 | 4.2 | 0 | 4.31 | 4.7 | p99 (5) |
| lend-storm-2m | 6.05 | 7.0 | 5.0 | 0 | 3.05 | 3.3 | p99 (5) |
| lend-database-2m | 13.2 | 338 | 5.4 | 1.78 | 1.49 | 10.4 | p99 (5) |

The other nine scenarios were in that last group, and met their musts.

- Some are [worse than on earlier commits](#against-8d4960d). The cause of big-database's 190 ms is not known.
- At 25 Gbit the emulator of packets [falls behind too](../decisions/grants.md), which is part of the misses beside tenants.
- The agent's extra memory was at most 262 MiB for VMs of up to 16 GiB, and 445 MiB for 48 GiB.

### Workloads that nothing was tuned for
[Five of small updates](../../lab/scenarios/untuned), once each. Held: 5 s in 97.

| | with a log: faults | blackout ms | late s | without: fault p99 ms | postcopy s | late s |
| --- | --- | --- | --- | --- | --- | --- |
| counters | none | 23 | 0.002 | 2.9 | 0.21 | 0.19 |
| rows-and-log | none | 15 | **0.62** | 3.6 | 0.67 | 0.25 |
| wide-rows | none | 12 | 0.009 | 3.6 | 0.21 | 0.19 |
| rows-1g | none | 24 | 0.03 | 177 | 0.19 | 0.17 |
| rows-4k | none | 12 | 0 | 2.5 | 0.04 | 0.02 |

rows-and-log is later with a log than without, though it never faults. We have not traced that; its one sequential writer probably falls behind on the log's traps.

### What the simulator foretells
small-updates needs no postcopy at 96 or 256 GiB; at 256 the move takes 165 s and the blackout 55 ms. The simulator takes deltas to be cheaper than they are, and did not finish this at 768 GiB.
big-database at 768 GiB [has 8 s of postcopy with a log, and 17 s without](../decisions/precopy-order.md).
