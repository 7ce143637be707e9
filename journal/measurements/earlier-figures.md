# Earlier figures

These are from before deltas and the present control of the link. [docs/performance.md](../../docs/performance.md) has later runs of the same scenarios,
and [the machine](../../docs/performance.md#earlier-commits). Figures are of 85b3b1e unless another commit is named.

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
