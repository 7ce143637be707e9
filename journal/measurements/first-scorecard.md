# The first scorecard

**Problem.** We knew that many scenarios missed a must, and not why. Work on the tail needs a list of causes to start from.

**Method.** `./dev bench all --runs 3` on commit 50a6076, with TLS, on 32 cores that ran nothing else. The causes are those that
`pageferry explain` gave for the runs that missed. Every run was right in every byte.

**Result.** Of 37 scenarios, 22 met their musts, 9 missed, and 6 were not shown, since too many of their runs were void.
The machine's own host was busy: 93 of 190 runs were void. Two more scenarios ran [elsewhere](#on-1-gib-pages).

We stopped full-size after two runs that counted, and full-size-rows after two in seven. They miss by a factor of twenty.

## Each miss, and its cause
| scenario | missed | where the time went |
| --- | --- | --- |
| full-size-busy | blackout 61 to 75 ms | The last scan took 53 to 58% of it, telling which memory is clean 28 to 34%, and the VMM's log 11%. All three visit every chunk |
| full-size | p99 91 to 95 ms, blackout 65 to 91 ms, late 12 to 14 s | The blackout as above. Precopy gave up after the pass that turned the log on, so 300 vCPUs met a storm: 98% of the slow faults' time was behind other faults. Most of the lateness falls in precopy |
| full-size-rows | p99 108 to 111 ms, blackout 70 ms, late 5.6 s | The same, but half of the slow faults' time went on waiting for the source's lock |
| big-database | late 2.0 to 2.5 s in all three runs | It falls in precopy, with under 30 faults in two of the runs. This guest's queries have a p99 of 15 to 24 ms here even before the move |
| | p99 150 ms and slowest 636 ms, in one | Precopy ended on passes that had long gained little, and 10,448 faults followed. Lanes were lost in that storm: 70% without a connection, and 30% waiting for a core at the destination |
| reserved-cores | p99 19 to 24 ms, late 0.6 to 0.7 s, once 16.7 s in all | 57 to 68% waiting for a core, and 22 to 39% for a lock. With fewer than 8 cores no thread had real-time priority. The link idled for comparing 43 to 45% of precopy, which therefore did not converge |
| convoy | p99 10 to 12 ms for the VM in postcopy, and the others late by 1 s | 81% waiting for a core at the destination, where all VMs' lanes had one priority. The others' lateness falls in precopy, in which the link waited for a core 21 to 27% of the time |
| drain | one VM's p99 was 28 ms, of 2 faults, in one run | The agents saw only 4.9 ms of those two faults. So the rest went before the fault was read or after its page was placed, which they cannot see |
| lend-storm-2m | p99 5.9 and 40 ms | The first: 49% waiting for the source's lock. The second: 38% being sent again, 29% behind other faults, and 25% waiting for a core at the destination |
| lend-database-2m | p99 5.2 ms, in one run | 64% behind bulk: a loan did not overtake the frames that held its blocks |

So there are four causes: [steps that visit every chunk](../decisions/ranges.md), [bulk that is not overtaken](../decisions/unread-bulk.md),
[faults that wait for a core or a lock](../decisions/priorities.md), and a precopy that makes the guest late or ends badly.

## On 1 GiB pages
That machine could not allocate enough of them. These ran three times each on another, at commit d463418, which its host held up for 28, 69 and 3 s of about 180.

| scenario | slowest ms (must: 348.6) | late s | cause |
| --- | --- | --- | --- |
| full-size-1g | 347.7, 346.9, 346.2 | 3.2 | Met |
| logged-database-1g | 417 (void), 466 (void), **353** | 0.51, 1.22, 0.46 | 59% behind other faults, and 16% waiting for the source's lock |

## The figures
Each is the median of the runs that were not void, and in brackets the worst, which for a count of faults is the least. A row with a star has only void runs, and proves nothing.

| scenario | verdict | met/missed/void | fault p99 ms | faults | late s | blackout ms | slowest ms | postcopy s | total s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| big-database | missed | 0/3/1 | 4 (150) | 29 (27) | 2.11 (2.54) | 24 (24.2) | 4 (636) | 0.549 (1.41) | 24.4 (29.2) |
| busy-2m | met | 3/0/1 | 3.5 (3.52) | 1,771 (1,598) | 0 (0) | 3.86 (4.67) | 4.91 (5.85) | 5.57 (5.63) | 11.8 (12) |
| cancel | met | 3/0/0 | - | 0 (0) | 0 (0) | 0 (0) | - | 0 (0) | 0.704 (0.704) |
| convoy | missed | 0/3/3 | - | 0 (0) | 1.04 (1.22) | 15.4 (16.9) | - | 0.003 (0.003) | 9.23 (9.26) |
| convoy, vm1 |  |  | - | 0 (0) | 0.923 (0.982) | 15 (17.3) | - | 0.005 (0.006) | 7.85 (8.03) |
| convoy, vm2 |  |  | 10.3 | 0 (0) | 0.964 (1.06) | 41.6 (45.5) | 10.3 | 0.006 (0.025) | 7.13 (7.25) |
| convoy, vm3 |  |  | 9.71 (12) | 387 (373) | 0.125 (0.131) | 3.32 (4.17) | 12.1 (12.5) | 3.74 (3.77) | 3.93 (3.94) |
| cut-1g | not shown | 2/0/6 | 353 (355) | 2 (2) | 1.2 (1.2) | 2.38 (2.45) | 353 (355) | 1.43 (1.43) | 1.52 (1.52) |
| cut-urgent | met | 3/0/0 | 55.2 (65.7) | 1,341 (1,336) | 1.7 (1.74) | 3.17 (4.03) | 60.5 (69.3) | 5.78 (5.83) | 6.03 (6.13) |
| dark-link | met | 3/0/0 | 990 (990) | 1,072 (1,066) | 1.25 (1.29) | 2.65 (2.74) | 1,014 (1,019) | 3.88 (3.88) | 4.02 (4.04) |
| database-2m | not shown | 1/0/6 | 4.73 | 7,811 | 0.757 | 3.48 | 5.45 | 0.915 | 8.39 |
| drain | missed | 2/1/4 | - | 0 (0) | 0.112 (0.141) | 10.1 (10.5) | - | 0.003 (0.004) | 9.48 (9.5) |
| drain, vm1 |  |  | - | 0 (0) | 0.117 (0.207) | 10 (10.3) | - | 0.002 (0.003) | 9.53 (9.54) |
| drain, vm2 |  |  | 16.1 (28.1) | 2 (0) | 0.165 (0.183) | 9.77 (12.4) | 16.1 (28.1) | 0.127 (0.133) | 8.15 (8.17) |
| drain, vm3 |  |  | 2.48 (4.36) | 191 (182) | 0 (0.025) | 2.72 (3.01) | 2.96 (4.85) | 2.52 (2.63) | 2.64 (2.75) |
| full-size | missed | 0/2/1 | 93.1 (94.9) | 10,068 (9,988) | 13.2 (14.2) | 77.7 (90.8) | 100 (102) | 2.29 (2.34) | 76.3 (86.4) |
| full-size-busy | missed | 0/3/0 | 3.13 (3.62) | 1,791 (1,701) | 0 (0) | 70.7 (75.2) | 5.67 (9.26) | 5.65 (5.76) | 62.2 (64) |
| full-size-rows | missed | 0/2/5 | 110 (111) | 6,862 (6,820) | 5.56 (5.63) | 70.8 (72) | 125 (130) | 1.97 (2.01) | 82.2 (85.1) |
| kill-agents | met | 3/0/0 | 239 (241) | 844 (825) | 0.54 (0.573) | 3.09 (3.33) | 264 (265) | 3.28 (3.35) | 6.39 (6.53) |
| lend-database-2m | missed | 2/1/5 | 4.86 (5.24) | 14,663 (13,717) | 1.34 (1.38) | 4.03 (4.19) | 157 (219) | 1.14 (1.23) | 8.71 (8.86) |
| lend-storm-1g | met | 3/0/2 | 6.2 (7.41) | 1,217 (1,200) | 0 (0) | 4.53 (6.93) | 7.01 (8) | 2.9 (2.95) | 3 (3.05) |
| lend-storm-2m | missed | 1/2/0 | 5.89 (39.8) | 1,010 (1,009) | 0 (0.122) | 5.94 (6.09) | 7.5 (51.1) | 2.9 (2.95) | 3.02 (3.11) |
| light-1g | met | 3/0/0 | 53.6 (74.9) | 16 (14) | 0.12 (0.13) | 3.35 (4.79) | 53.6 (74.9) | 0.139 (0.15) | 3.11 (3.12) |
| light-storm-2m | met | 3/0/2 | 11.1 (14.7) | 271 (270) | 0.003 (0.004) | 8.47 (10.3) | 11.9 (15.2) | 0.101 (0.125) | 3.16 (3.16) |
| logged-database-2m | not shown | 2/0/6 | 2.04 (2.13) | 78 (45) | 0.12 (0.15) | 25.1 (35.5) | 2.16 (2.35) | 0.726 (0.737) | 7.8 (7.92) |
| lone-fault-1g | met | 3/0/0 | 346 (348) | 7 (7) | 2.8 (2.8) | 2.37 (2.56) | 346 (348) | 2.8 (2.8) | 2.91 (2.93) |
| lone-fault-2m | met | 3/0/1 | 2.08 (2.67) | 1,247 (1,231) | 0 (0) | 2.5 (3.18) | 4.21 (4.58) | 5.7 (5.8) | 5.93 (5.99) |
| noisy-neighbours | met | 3/0/5 | 3.33 (4.2) | 462 (446) | 0 (0) | 2.51 (5.02) | 4.29 (5.23) | 4.17 (4.18) | 4.36 (4.38) |
| noisy-neighbours, vm1 |  |  | 297 (299) | 1,579 (1,577) | 2.86 (2.94) | 3.66 (5.24) | 304 (309) | 3.36 (3.38) | 3.56 (3.57) |
| noisy-neighbours, vm2 |  |  | 638 (639) | 4 (4) | 1 (1) | 2.82 (3.15) | 638 (639) | 2.46 (2.56) | 2.6 (2.7) |
| outrun | met | 3/0/1 | 20.8 (22.3) | 3,929 (3,774) | 1.09 (1.11) | 6.36 (8.65) | 24.8 (25.1) | 1.11 (1.12) | 7.07 (7.12) |
| outrun-capped | met | 3/0/2 | - | 0 (0) | 2.27 (2.39) | 12.1 (12.7) | - | 0.003 (0.004) | 8.9 (8.95) |
| packet-busy-2m | met | 3/0/3 | 3.73 (4.06) | 1,720 (1,668) | 0 (0.011) | 3.88 (4.74) | 5.12 (30.4) | 5.54 (5.57) | 11.6 (11.8) |
| packet-lone-fault-1g | met | 3/0/5 | 346 (348) | 7 (7) | 2.8 (2.8) | 2.28 (2.92) | 346 (348) | 2.78 (2.79) | 2.9 (2.9) |
| packet-lossy | met | 3/0/0 | 6.27 (6.91) | 946 (946) | 0 (0) | 2.43 (2.83) | 12.6 (15.6) | 2.96 (2.99) | 3.1 (3.11) |
| packet-priority | met | 3/0/2 | 3.29 (3.79) | 1,702 (1,656) | 0 (0) | 2.92 (3.4) | 6.17 (7.48) | 5.5 (5.63) | 11.4 (11.6) |
| packet-shallow | met | 3/0/0 | 3.42 (3.48) | 926 (894) | 0 (0) | 2.71 (3.18) | 4.78 (4.91) | 2.85 (2.86) | 2.99 (3.01) |
| packet-tenants | met | 3/0/3 | 7.92 (7.99) | 541 (512) | 0 (0) | 3.82 (4.58) | 8.48 (8.78) | 5.61 (5.7) | 11.6 (11.6) |
| packet-three-sources * | not shown | 0/0/6 | 5.1 (14.9) | 368 (320) | 0 (0.031) | 2.66 (3.08) | 7.08 (21.8) | 4.5 (5.74) | 4.66 (5.89) |
| packet-three-sources, vm1 * |  |  | 5.13 (13.7) | 356 (345) | 0 (0.013) | 3.36 (4.27) | 9.13 (28.9) | 4.5 (5.71) | 4.64 (5.85) |
| packet-three-sources, vm2 * |  |  | 5.47 (19.5) | 352 (341) | 0 (0.087) | 3.06 (6.64) | 7.48 (30.2) | 4.52 (5.73) | 4.68 (5.91) |
| reserved-cores | missed | 0/3/2 | 23.6 (24.4) | 4,449 (4,081) | 0.596 (0.735) | 12 (12.8) | 35.6 (41.5) | 0.539 (0.644) | 15.9 (16.7) |
| shared-link | not shown | 1/0/6 | 2.19 | 352 | 0 | 2.73 | 3.15 | 2.35 | 2.46 |
| shared-link, vm1 |  |  | - | 0 | 0 | 2.38 | - | 4.1 | 10.1 |
| shared-link, vm2 |  |  | - | 0 | 0 | 2.34 | - | 4.13 | 10.1 |
| shared-link, vm3 |  |  | - | 0 | 0 | 2.47 | - | 4.02 | 10.1 |
| slow-link * | not shown | 0/0/6 | 5.07 (30.1) | 545 (502) | 0.005 (2.46) | 2.83 (5.23) | 8.93 (38.1) | 4.21 (4.68) | 4.4 (4.86) |
| small-updates | met | 3/0/5 | - | 0 (0) | 0.058 (0.106) | 30.6 (34.7) | - | 0.003 (0.004) | 7.67 (10.1) |
| storm-2m | met | 3/0/0 | 196 (198) | 1,168 (1,142) | 1.68 (1.69) | 5.42 (5.95) | 202 (204) | 2.83 (2.88) | 2.95 (3.02) |
| stuck-bulk | met | 3/0/4 | 3.5 (3.91) | 691 (690) | 0 (0) | 2.52 (2.52) | 4.2 (5.46) | 3.72 (3.74) | 3.87 (3.88) |
