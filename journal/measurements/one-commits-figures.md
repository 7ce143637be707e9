# One commit's figures: fa98b1fa

**Problem.** The manual's figures were of six commits, and compared with QEMU 7.2. These are all of one, and [the manual](../../docs/performance.md) has the headlines.

**Method.** Three VMs of 32 EPYC cores, with VAES and no AVX-512, ran nothing else. A and C ran the scenarios, and B and C the benchmarks under QEMU.
fa98b1fa had ipsec-mb 2.0, and the older commits Debian 12's 1.3. b1b81e6d and a730e21a ran on today's guest and link. Seeds were fresh, and no run was left out:
see those of [the scenarios](one-commits-figures.csv), [the storms under QEMU](one-commits-figures-storm.csv) and [SQLite](one-commits-figures-database.csv). Every move ended, and was right in every byte.

The runs under QEMU had the lab of 655cb456. Ten later commits changed programs, and were not timed. None touches the core, the driver, the wire or deltas.
b8db42a4 drains vhost-user disks before the pause. The others concern the fleet's record of Nova's moves, the list of domains, and messages.

## The musts
A star marks a void run. Pairs of commits or movers took turns.

| faults | must | got | |
| --- | --- | --- | --- |
| thin-storm, p99 ms | under 5 | 4.13, 4.22, 3.9, 4.22, 3.97 | met |
| small-page-storm | under 5 | 3.22, 3.45, 3.27, 3.56, 4.03 | met |
| full-size | under 5, and a pause of 50 | 2.22, 2.08, 2.56, 3.97, 1.81, of 18 to 23 faults; pauses of 29 to 38 | met |
| big-database | the same | 2.25, 2.2, 2.78, 2.6, 2.47, of 15 to 19; pauses of 24 to 27 | met |
| full-size-rows | the same | no fault in four runs, and 7.16 of 2,080 in one; pauses of 41 to 47 | **missed** |
| crowded-corner | under 5 | 3.59, 2.99, 3.55, 3.31, 3.35 | met |
| moving-hot-set; thin-and-thick | under 5; 6 | at most 3.17; 2.42 | met |
| outrun | 10 | 8.89, 8.76, 8.48, 8.15, 9.6 | met, but one run was **late for 1.53 s**, where 1.5 is allowed |
| database-2m | 6.5 | 4.85, 5.41, 5.04, 5.2, 4.59 | met |
| crowd | 40 | 64.1, 50.8, 52.3, 50.4, 47.1, 44.7, 41.9 | **missed**, [and worse than the release](#crowd) |
| busy-2m | 3.5 | 3.31, 3.34, 3.6, 3.42, 3.37 | **missed** in one run |
| packet-busy-2m | 4.5 | 3.35\*, 3.19\*, 3.47\*, 3.39\*, 3.13, 2.94, 3.02 | met, in three runs that count |
| storm-silence, slowest ms | 15 | 9.14, 9.87, 10.6, 9.16, 10.3 | met |
| storm-reset | 15 | 16.3, 16.3, 8.84, 11.1, 6.67; b1b81e6d 30, 45.8 | **missed** in two runs |
| Under QEMU, with 1,000 faults | a tenth of QEMU's p99, and 1.5 times the stand-in's | thick: 0.03 and 1.1, but [of too few faults](#under-qemu). outrun: 0.46 and 2.9 | not shown; **missed** |

| the pause, on QEMU 10 | must, to QEMU's own | C: ratio of medians | B, under steal | |
| --- | --- | --- | --- | --- |
| 255 vCPUs | 0.5 | 0.28 | 0.38 | met |
| 64 vCPUs | 0.5 | 0.37 | 0.50 | met |
| 8 vCPUs | 1.0 | 0.42 | 0.80 | met |
| 8 vCPUs and 64 disks | 1.5 | 1.10 | 1.48 | met |
| 12 GiB; a thin 768 GiB | 1.3; 2, to our own at 2 GiB | 0.95; 1.79 | 0.98; 0.75 | met |
| What kvmclock lost | 1.0 | 0.10 to 0.33 | | met |
| PostgreSQL's longest gap | 1.0 | | 1.36, while B was quiet | **missed** |

C had five runs with 255 vCPUs, and three of the others, where the goal asks for five. None of ours was void there, but 10 of QEMU's 14 were, for a late emulator. So by the benchmark's own rule the row of 255 vCPUs is not shown.
B's host took much of its time during its runs of the pause, and all but one were void. That is why C repeated them. QEMU 7.2 was [not timed again](pause-under-qemu.md).
PostgreSQL's gaps were 184, 224, 191, 255, 256, 230 and 177 ms, and with QEMU 144, 160, 226, 165, 218, 165 and 275. Its guest runs under TCG.

| rate | must, to b1b81e6d | got, by medians of five pairs | |
| --- | --- | --- | --- |
| A whole move at 100 Gbit, on 8 cores; on 4 | 1.5; 1.5 | 1.77; 1.75 | met |
| Postcopy of fast-busy-2m, with no worse a p99 | 1.35 | 1.45, with 2.5 ms against 6.8 | met |
| fast-drain, with no pause over 50 ms | 1.4 | 1.53, and at most 31 ms | met |
| CPU time of busy-2m | 0.75 | 0.78, of three pairs | **missed** |
| A first pass, to QEMU's multifd with TLS | 3 | 2.99: 56.1 (52.7) Gbit against 18.7 (18.1), and 75.1 (70.2) without TLS | **missed** |
| fast-1g, slowest fault | 115 ms | 117, 107, 113, 113, 107 | **missed** in one run |
| The agent's memory | 256 MiB and 1.25% | within that in every run | met |
| No scenario at 25 Gbit gets worse | | crowd does, and full-size pauses for 35 ms against 28. Only eight were paired | **missed** |

The manual had 87 Gbit for that first pass, from a processor with AVX-512.

## The scorecard
Every scenario ran three times or more, in 260 runs, of which 10 were void. Of the 72, 58 met all the musts in their files, and 14 missed one in at least one run.
Void runs were replaced only for packet-busy-2m, so six scenarios have two runs that count. Where `explain` gave a cause, it is of the ten slowest faults.

| scenario | runs that missed | what | where the time went |
| --- | --- | --- | --- |
| crowd | 7 of 7 | p99; late 0.90 to 0.99 s and postcopy 0.95 to 1.04, for 0.85; the link 85 to 88% busy, for 90 | 97% behind other faults |
| full-size-rows | 2 of 5 | p99 7.16 in one, and local faults 5.5 and 6.3 ms, for 5 | 37% a lock at the destination, 23% placing |
| storm-reset | 2 of 5 | slowest 16.3 ms | 60 to 75% behind other faults |
| outrun | 1 of 5 | late 1.53 s | not traced |
| lend-storm-2m | 3 of 3 | p99 6.6 to 7.4 ms, for 5 | 36 to 67% a lock at the source |
| lend-database-2m | 3 of 3 | local faults 6.6 to 7.4 ms, for 5 | not traced |
| reserved-cores | 1 of 3 | local faults 7.2 ms, for 5 | not traced |
| packet-lossy | 2 of 3 | p99 7.6 and 7.9 ms, for 7 | 41 to 67% being sent again |
| logged-database-1g | 2 of 2 | slowest 350 and 383 ms, for 348.6 | 75% behind other faults |
| fast-1g | 1 of 5 | slowest 117 ms | 77% on the wire |
| fast-move; fast-move-4-cores | 5 of 5 each | 65 to 74 Gbit, for 80; 39 to 44, for 45 | [Earlier](where-the-time-goes.md), full cores |
| fast-busy-2m | 5 of 5 | postcopy 3.2 to 3.5 s, for 2.75; the link 59 to 65% busy, for 75; twice a p99 of 3.0 or more, for 2.5 | The same |
| fast-drain | 3 of 5 | the last VM took 5.1 to 6.0 s, for 5 | The same |

A cell has the median and the worst of the runs that were not void, and of the worst VM where there are several. Times of faults leave out the runs that had none. The full-size VMs have 752 GiB of ballast.

| scenario | met/missed/void | fault p99 ms | slowest ms | faults | late s | blackout ms | postcopy s | total s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| big-database | 5/0/0 | 2.5 (2.8) | 2.5 (2.8) | 18 | 0.01 (0.01) | 24 (27) | 0.56 (0.59) | 25 (25) |
| busy-2m | 5/0/0 | 3.4 (3.6) | 7.4 (23) | 1,765 | 0 (0) | 3.8 (4.9) | 5.6 (5.7) | 12.0 (12.1) |
| cancel | 3/0/0 | - | - | 0 | 0 (0) | 0 (0) | 0 (0) | 0.71 (0.71) |
| cold-cache | 3/0/0 | 10.2 (11.4) | 14.9 (22) | 2,937 | 1.1 (1.2) | 3.0 (3.8) | 1.3 (1.3) | 1.6 (1.6) |
| convoy | 3/0/0 | 2.2 (2.3) | 2.6 (2.8) | 127 | 0 (0) | 8.9 (10.4) | 1.6 (1.7) | 8.1 (8.2) |
| counters | 3/0/0 | 2.6 (2.8) | 4.5 (6.1) | 3,994 | 0.16 (0.17) | 3.4 (3.4) | 0.18 (0.20) | 3.8 (3.9) |
| counters-logged | 3/0/0 | - | - | 0 | 0 (0) | 8.7 (9.5) | 0 (0) | 3.2 (3.2) |
| **crowd** | 0/7/0 | 50 (64) | 124 (158) | 10,037 | 0.93 (0.99) | 11.9 (13.9) | 0.98 (1.0) | 14.0 (14.5) |
| crowded-corner | 5/0/0 | 3.4 (3.6) | 7.6 (10.6) | 8,531 | 0 (0) | 7.9 (10.4) | 3.0 (3.1) | 4.2 (4.4) |
| cut-1g | 3/0/0 | 353 (358) | 353 (358) | 3 | 1.2 (1.8) | 2.5 (2.7) | 1.4 (1.4) | 1.6 (1.6) |
| cut-urgent | 3/0/0 | 54 (55) | 58 (61) | 1,293 | 1.6 (1.6) | 3.0 (3.6) | 5.8 (5.8) | 6.2 (6.3) |
| dark-link | 3/0/0 | 996 (1,005) | 1,017 (1,019) | 1,044 | 1.3 (1.4) | 3.4 (3.5) | 3.9 (3.9) | 4.2 (4.2) |
| database-2m | 5/0/0 | 5.0 (5.4) | 9.5 (22) | 8,157 | 0.83 (0.95) | 4.3 (6.5) | 1.0 (1.1) | 8.7 (8.9) |
| drain | 3/0/0 | 2.7 (3.4) | 3.4 (4.4) | 109 | 0 (0) | 8.3 (8.5) | 1.5 (1.5) | 7.8 (7.8) |
| far-storm | 3/0/0 | 3.0 (3.1) | 7.8 (8.3) | 22,731 | 0.03 (0.04) | 6.0 (11.4) | 1.8 (1.8) | 2.1 (2.1) |
| **fast-1g** | 4/1/0 | 113 (117) | 113 (117) | 7 | 1.2 (1.6) | 2.6 (2.8) | 1.7 (1.8) | 2.2 (2.3) |
| **fast-busy-2m** | 0/5/0 | 2.5 (3.1) | 6.0 (7.0) | 4,479 | 0 (0) | 2.9 (3.0) | 3.4 (3.5) | 4.2 (4.2) |
| **fast-drain** | 2/3/0 | - | - | 0 | 0 (0.01) | 12.0 (31) | 0.01 (0.03) | 5.1 (6.0) |
| **fast-move** | 0/5/0 | - | - | 0 | 0 (0) | 3.0 (3.4) | 0 (0) | 3.0 (3.2) |
| **fast-move-4-cores** | 0/5/0 | - | - | 0 | 0 (0) | 3.1 (3.2) | 0 (0) | 4.8 (5.4) |
| full-size | 5/0/0 | 2.2 (4.0) | 2.2 (4.0) | 22 | 0.02 (0.03) | 35 (38) | 0.19 (0.20) | 35 (35) |
| full-size-1g | 2/0/1 | 346 (346) | 346 (346) | 8 | 3.2 (3.2) | 2.7 (2.9) | 23 (23) | 24 (24) |
| full-size-busy | 3/0/0 | 3.4 (3.5) | 7.9 (8.3) | 1,817 | 0 (0) | 19.8 (20) | 5.7 (5.7) | 50 (51) |
| **full-size-rows** | 3/2/0 | 7.2 (7.2) | 14.5 (14.5) | 0 | 0.03 (0.04) | 47 (47) | 0.01 (0.03) | 32 (34) |
| kill-agents | 3/0/0 | 243 (248) | 256 (262) | 831 | 0.50 (0.55) | 3.2 (3.5) | 3.3 (3.3) | 6.3 (6.3) |
| large-records | 3/0/0 | 4.4 (5.0) | 7.0 (7.9) | 434 | 0 (0) | 4.5 (5.0) | 0.52 (0.56) | 5.1 (5.3) |
| late-bursts | 3/0/0 | 2.7 (2.7) | 11.8 (14.0) | 9,442 | 1.3 (1.3) | 4.1 (5.8) | 3.0 (3.0) | 4.2 (4.3) |
| **lend-database-2m** | 0/3/0 | 4.2 (4.3) | 397 (476) | 20,834 | 1.7 (1.8) | 4.4 (4.9) | 1.6 (1.7) | 9.2 (9.3) |
| lend-over-budget-1g | 3/0/0 | 49 (367) | 553 (647) | 47,277 | 2.5 (2.6) | 4.3 (4.4) | 2.7 (2.7) | 2.9 (3.0) |
| lend-storm-1g | 3/0/0 | 5.8 (5.9) | 6.7 (11.4) | 1,343 | 0 (0) | 5.1 (5.4) | 2.9 (2.9) | 3.2 (3.2) |
| **lend-storm-2m** | 0/3/0 | 6.6 (7.3) | 8.0 (11.3) | 1,024 | 0 (0) | 3.9 (4.8) | 2.9 (2.9) | 3.2 (3.2) |
| light-1g | 2/0/1 | 61 (70) | 61 (70) | 15 | 0.09 (0.10) | 3.0 (3.1) | 0.15 (0.15) | 3.2 (3.2) |
| light-storm-2m | 3/0/0 | 14.5 (14.9) | 14.8 (15.1) | 300 | 0 (0) | 4.4 (4.7) | 0.14 (0.15) | 3.1 (3.1) |
| **logged-database-1g** | 0/2/1 | 152 (179) | 366 (383) | 245 | 0.38 (0.40) | 8.3 (8.7) | 0.38 (0.40) | 8.9 (8.9) |
| logged-database-2m | 3/0/0 | 2.8 (3.1) | 2.8 (3.1) | 60 | 0.01 (0.04) | 17.1 (18.4) | 0.74 (0.74) | 8.1 (8.2) |
| lone-fault-1g | 3/0/0 | 345 (346) | 345 (346) | 7 | 2.8 (2.8) | 2.9 (3.2) | 2.8 (2.8) | 3.1 (3.1) |
| lone-fault-2m | 3/0/0 | 2.7 (3.0) | 4.6 (6.9) | 1,262 | 0 (0) | 2.6 (2.7) | 5.7 (5.7) | 6.3 (6.4) |
| moving-hot-set | 5/0/0 | 2.9 (3.2) | 6.6 (7.8) | 5,502 | 0.03 (0.03) | 9.5 (11.2) | 0.08 (0.09) | 4.5 (4.6) |
| noisy-neighbours | 2/0/1 | 610 (610) | 610 (610) | 1,551 | 2.8 (2.8) | 6.5 (7.8) | 4.1 (4.1) | 4.5 (4.5) |
| **outrun** | 4/1/0 | 8.8 (9.6) | 12.7 (15.1) | 6,339 | 1.3 (1.5) | 5.4 (5.9) | 1.2 (1.2) | 6.9 (7.0) |
| outrun-capped | 3/0/0 | - | - | 0 | 2.1 (2.2) | 11.3 (14.6) | 0.01 (0.01) | 7.4 (7.5) |
| packet-busy-2m | 3/0/4 | 3.0 (3.1) | 6.5 (15.3) | 1,737 | 0 (0) | 3.2 (4.0) | 5.6 (5.7) | 12.3 (12.3) |
| packet-lone-fault-1g | 2/0/1 | 345 (345) | 345 (345) | 7 | 2.8 (2.8) | 2.6 (2.9) | 2.8 (2.8) | 3.0 (3.0) |
| **packet-lossy** | 1/2/0 | 7.6 (7.9) | 11.1 (21) | 973 | 0 (0) | 2.8 (3.2) | 3.0 (3.0) | 3.3 (3.4) |
| packet-priority | 3/0/0 | 3.1 (3.2) | 6.0 (7.8) | 1,745 | 0 (0) | 3.8 (5.0) | 5.5 (5.6) | 11.2 (11.5) |
| packet-shallow | 3/0/0 | 3.4 (4.1) | 6.0 (6.6) | 932 | 0 (0) | 2.8 (3.3) | 2.9 (2.9) | 3.2 (3.2) |
| packet-storm | 3/0/0 | 2.1 (2.6) | 3.2 (3.2) | 1,042 | 0 (0) | 3.9 (4.2) | 0.04 (0.04) | 3.6 (3.6) |
| packet-tenants | 3/0/0 | 6.7 (6.8) | 7.8 (7.8) | 538 | 0 (0) | 4.7 (5.2) | 5.7 (5.8) | 11.5 (11.6) |
| packet-three-sources | 2/0/1 | 3.3 (3.5) | 3.9 (4.3) | 362 | 0 (0) | 5.5 (6.9) | 4.3 (4.3) | 4.6 (4.6) |
| parallel-scan | 3/0/0 | 2.5 (2.8) | 6.0 (6.5) | 3,995 | 0.02 (0.02) | 7.2 (8.4) | 3.0 (3.0) | 4.2 (4.2) |
| **reserved-cores** | 2/1/0 | 2.1 (2.1) | 16.5 (18.2) | 5,781 | 0.12 (0.12) | 12.4 (16.2) | 0.13 (0.14) | 10.1 (10.6) |
| rows-1g | 3/0/0 | 121 (155) | 124 (155) | 99 | 0.11 (0.14) | 3.1 (3.5) | 0.14 (0.16) | 3.7 (3.7) |
| rows-1g-logged | 3/0/0 | - | - | 0 | 0 (0) | 6.8 (7.2) | 0 (0) | 3.2 (3.3) |
| rows-4k | 3/0/0 | 1.9 (2.1) | 2.7 (3.4) | 646 | 0.35 (0.40) | 2.9 (3.0) | 0.38 (0.43) | 2.6 (2.7) |
| rows-4k-logged | 3/0/0 | - | - | 0 | 0.32 (0.33) | 8.3 (63) | 0.32 (0.33) | 1.4 (1.4) |
| rows-and-log | 3/0/0 | 3.6 (3.7) | 5.5 (5.9) | 5,743 | 0.22 (0.23) | 3.2 (3.9) | 0.62 (0.62) | 5.6 (5.7) |
| rows-and-log-logged | 3/0/0 | - | - | 0 | 0 (0.02) | 10.1 (10.2) | 0 (0) | 4.8 (4.9) |
| session-store | 3/0/0 | 3.1 (3.2) | 5.0 (6.8) | 2,955 | 0.01 (0.01) | 9.8 (10.5) | 0.04 (0.05) | 2.3 (2.3) |
| shared-link | 3/0/0 | 2.9 (2.9) | 4.8 (6.5) | 405 | 0 (0) | 3.8 (4.3) | 3.9 (4.1) | 10.4 (10.6) |
| six-cores | 3/0/0 | 2.0 (2.3) | 2.6 (2.8) | 1,871 | 0 (0.01) | 4.1 (5.2) | 0.06 (0.06) | 2.3 (2.3) |
| slow-link | 3/0/0 | 4.1 (4.7) | 5.8 (7.3) | 540 | 0 (0) | 2.8 (2.8) | 4.2 (4.2) | 4.4 (4.5) |
| small-page-storm | 5/0/0 | 3.5 (4.0) | 6.9 (7.7) | 18,984 | 0 (0) | 11.1 (12.4) | 3.0 (3.1) | 4.2 (4.3) |
| small-updates | 3/0/0 | - | - | 0 | 0 (0.01) | 24 (31) | 0.01 (0.01) | 7.2 (7.7) |
| storm-2m | 3/0/0 | 195 (195) | 202 (202) | 1,142 | 1.6 (1.6) | 4.8 (5.0) | 2.8 (2.9) | 3.1 (3.1) |
| **storm-reset** | 3/2/0 | 6.9 (14.7) | 11.1 (16.3) | 6,028 | 0.03 (0.06) | 16.3 (19.9) | 0.08 (0.10) | 4.4 (4.5) |
| storm-silence | 5/0/0 | 7.9 (8.7) | 9.9 (10.6) | 6,028 | 0.03 (0.04) | 10.5 (12.1) | 0.08 (0.09) | 4.4 (4.5) |
| stuck-bulk | 3/0/0 | 3.7 (3.8) | 7.4 (8.1) | 675 | 0 (0) | 2.8 (3.8) | 3.7 (3.7) | 4.0 (4.0) |
| thin-and-thick | 5/0/0 | 2.4 (2.4) | 4.7 (5.4) | 4,367 | 0.03 (0.08) | 8.8 (12.4) | 0.21 (0.21) | 4.6 (4.6) |
| thin-storm | 5/0/0 | 4.1 (4.2) | 7.0 (9.5) | 6,004 | 0.02 (0.02) | 12.1 (12.8) | 0.08 (0.08) | 4.4 (4.5) |
| two-tenants | 3/0/0 | 2.9 (4.0) | 6.0 (6.5) | 7,356 | 0 (0.01) | 8.4 (9.4) | 1.5 (1.5) | 1.9 (1.9) |
| wide-rows | 3/0/0 | 3.0 (3.2) | 8.2 (10.5) | 3,539 | 0.24 (0.27) | 3.3 (3.9) | 0.27 (0.28) | 4.9 (4.9) |
| wide-rows-logged | 3/0/0 | - | - | 0 | 0.01 (0.01) | 13.1 (14.4) | 0 (0.01) | 4.5 (4.7) |

## crowd
Its p99 was worse than the release's in six of seven pairs: 64.1, 50.8, 52.3, 50.4, 47.1, 44.7, 41.9 ms against 40.1, 44.1, 44.1, 43.3, 45.3, 38.2, 43.6.
The runs on C also kept the agent's own account, and a730e21a took turns, which has the fast path but not the direct one. These are medians.

| | b1b81e6d, 5 runs | a730e21a, 4 | fa98b1fa, 5 |
| --- | --- | --- | --- |
| passes | 4 | 4 | 4 |
| GB sent after the pause | 2.62 | 2.63 | 2.69 |
| late s; postcopy s; total s | 0.94; 0.94; 14.5 | 0.91; 0.96; 14.45 | 0.95; 1.01; 14.0 |
| the guest's median, ms | 29.2 | 28.9 | 29.6 |
| the agent's p99; its slowest | 39.8; 45.6 | 35.6; 36.5 | 37.7; 40.2 |
| the guest's p99; its slowest | 43.6; 100 | 49.7; 100 | 47.1; 121 |

We expected that precopy now leaves more. It leaves 3% more, and the agents serve the slowest faults sooner than the release's did.
So the loss lies in what only the guest sees, and a730e21a already had it. That time [was measured before](what-the-guest-sees-beyond-the-agent.md) as woken vCPUs waiting for a core, as postcopy ends.
These runs did not measure it, and why it has grown is not known.

## Under QEMU
- **A storm of 1,000 faults is still hard to get.** Writers three times as fast as thin-storm's left 282, 231 and 1,094 on a quiet machine, with a p99 of 15.6, 8.1 and 9.0 ms. The stand-in had 7,000, with 8.2.
  The pause grew from 52 ms to 80 to 118, and hides most of the storm. We did not trace that. Under B's steal, six runs had 1,285 to 4,447 faults, and 21 to 219 ms.
- **outrun** has enough faults, and a p99 of 26 ms in all three runs, of which two were void. [The order for postcopy comes after one pass](storms-under-qemu.md), so each fault needs a whole page.
- **Without postcopy, QEMU wins outrun**: 13.1 to 14.9 s and 10.4 to 12.1 late, against our 16.8, 20.1 and 28.3\* s, and 13, 17 and 23\* late. Not traced. On thick it took 6.2 s against our 7.0, but paused for 194 ms against 49.
- QEMU ran without TLS, which favours it. Its auto-converge had multifd on 8 channels, which QEMU 10.0 cannot join with postcopy.
- **SQLite's outage** is now 0.02 to 0.04 s, but the work that it loses is still 1.2 to 2.5 s, nearly all of it in precopy. On uniform keys, multifd halves what QEMU's auto-converge loses: one channel lost 5.8 s in one run.
  On skewed keys one channel lost only 1.2 s, in one run, which beats both. Two runs of auto-converge had steal, of 2 and 8%, and are counted. The plot is in steps of 50 ms.

## The first baseline
92447ca3 cannot read today's configuration, and has no dirty log. So it ran on its own lab, which does not tell void runs, and only where no log is needed. Three runs each:

| | 92447ca3 | b1b81e6d | fa98b1fa, of five |
| --- | --- | --- | --- |
| small-page-storm: p99 ms | 15.2 (16.4) | 19.2 (19.5) | 3.5 (4.0) |
| its pause, ms | 5.5 (6.8) | 16.1 (16.2) | 11.1 (12.4) |
| its total, s | 10.4 (10.4) | 4.8 (4.9) | 4.2 (4.3) |
| busy-2m: p99 ms | 3.5 (3.6) | 3.3 (4.5) | 3.4 (3.6) |
| its total, s | 14.8 (18.0) | 12.7 (12.9) | 12.0 (12.1) |

## The fleet
One run, of seed 1565984908, drained all 8,000 hosts in 243.5 s, which is 16.9 hours of the fleet's time. It made 160,000 moves, one for each VM, and broke no limit.
Its three failovers took 8.2, 2.2 and 10.8 s. etcd had 91,785 writes and a database of 838 MiB, and one member's memory peaked at **10.8 GiB**. A planner's peaked at 219 MiB.
