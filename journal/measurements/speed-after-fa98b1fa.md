# Speed after fa98b1fa: a full link, the coldest blocks first, and a later release

All ran in turn with fa98b1fa on a quiet machine of 32 EPYC cores, with TLS, Debian 12's cipher library, default settings and fresh seeds. A cell has the median, and in brackets the worst run.
What each change gained by itself is on its own page: [the link](../decisions/keeping-the-link-supplied.md), [the order](../decisions/coldest-first.md), [the tail](../decisions/late-release.md), [the pause](../decisions/the-pause-at-768-gib.md) and [other VMs](../decisions/faults-wait-for-nobody-else.md).

## The crowds and the pause
At 2286fdb6. Every run was right. The machine's host disturbed one round badly, and a star marks a void run. Ratios are of the medians of the others.

| | fa98b1fa | 2286fdb6 | ratio | must |
| --- | --- | --- | --- | --- |
| crowd, p99 ms | 52, 51, 54, 60, 57 | 27, 51\*, 28, 28, 27 | **0.51** | 0.5, and 24 ms |
| its slowest fault, ms | 102, 119, 144, 134, 116 | 64, 120\*, 62, 66, 60 | 0.53 | 70 ms |
| its late s | 0.99 (1.08) | 0.47 (0.48), and 1.32\* | 0.47 | 0.55 |
| its total s | 14.6 (16.1) | 12.5 (12.7), and 16.8\* | 0.86 | 0.95 |
| its link in precopy, % | 92 (86) | 100 (99), and 78\* | | 93 |
| crowd-mild-skew, p99 ms | 49, 111\*, 68\* | 28, 35\*, 24 | 0.53 | 0.65 |
| crowd-wide-records, p99 ms | 38, 42\*, 51 | 28, 24\*, 26 | 0.61 | 0.65 |
| full-size-rows, pause ms | 44, 42, 48, 40 | 41, 40\*, 31, 38 | | **35 ms** |
| SQLite on skewed keys, lost s | 1.27, −0.73, 1.11 | 1.55, 1.51, 1.58 | | **no more** |

full-size-rows had no fault, but for 6,940 with a p99 of 17 ms in its void run. SQLite's second pair was disturbed, and both commits ran under one lab.
[An earlier batch](../decisions/coldest-first.md#on-real-processes) had 0.58 for crowd, and in single runs 0.75 and 0.82 for these two large crowds, and 0.59 for the third. So **0.65 is not shown for them.**

## Where the time goes
| | fa98b1fa | 2286fdb6 | what stands in the way |
| --- | --- | --- | --- |
| crowd's precopy | The link is busy for 92%, and waits for comparing for 5 | Busy for 99 to 100% | The link |
| The floor of what it leaves, ms | 34 | 17 | On paper 14. The first pass's backlog drains only by what the guest leaves of the link |
| The agents' p99, ms | 42, of which 98% are behind other faults | 17, and 94% | That floor |
| The guest's p99 beyond that, ms | 12 | 10 | Probably [the wait for a core](../decisions/late-release.md) when 300 vCPUs are woken on 25. That was probed before the new order, and not after |
| full-size-rows' pause | The last scan, 55 to 71% | The VMM's collecting of its log, 35 to 43% | That, and [13 to 20 ms for the last pass's blocks](../decisions/the-pause-at-768-gib.md#what-stands-in-the-way-of-20-ms) |
| Its precopy | Comparing, 74% | The same | Reading 752 GiB of ballast |

## The other scenarios
Three runs each, at 3446fc64. Every run was right, and none was void. Each cell has fa98b1fa's figure, and then the new one.

| | fault p99 ms | late s | pause ms | total s | link busy before the pause, % |
| --- | --- | --- | --- | --- | --- |
| drain's first VM | no fault | 0; 0 | 7.3 (8.5); 8.4 (8.5) | 2.62 (2.67); **2.28** (2.29) | 83; **95** |
| thin-storm | 4.1 (4.2); 4.3 (4.4) | 0.02; 0.02 | 12 (24); 11 (15) | 4.5; 4.3 | 95; 99 |
| small-page-storm | 3.3 (3.7); 3.3 (3.5) | 0; 0 | 12 (15); 19 (19) | 4.5; 4.4 | |
| database-2m | 4.6 (5.1); 4.9 (5.0) | 1.09 (1.11); **0.73** (0.76) | 3.6 (5.4); 5.3 (5.5) | 9.2 (9.3); **8.0** (8.0) | 82; 92 |
| logged-database-2m | 2.5 (2.6); 2.4 (5.1) | 0.03 (0.04); 0 (0.04) | 21 (21); 18 (18) | 8.7 (8.9); **7.4** (7.4) | 88; 99 |
| outrun | 9.2 (9.2); **7.8** (8.0) | 1.40 (1.50); **1.00** (1.22) | 6.9 (7.2); 4.9 (5.0) | 7.1; 6.7 | 91; 99 |
| fast-move | no fault | 0; 0 | 3.2 (3.7); 3.3 (3.5) | 3.75 (3.77); 3.44 (3.52) | 56; 61 |

The whole drain took 7.5 s for 8.4, and its worst VM's p99 was 2.3 ms for 2.6. The remaining scenarios, those with packets among them, were not timed.

## What got worse
**SQLite loses about a quarter more work** in a move that is a tenth shorter. It keeps 58 to 62% of its throughput in precopy, where it kept 65 to 78. The cause is not traced. A fuller link takes more of the cores and the memory that the guest shares in the lab, and a shorter pass collects the log sooner.

**A crowd's move has more passes,** 15 for 4, since each takes only the colder blocks. At 768 GiB it also sends more: crowd-wide-records sent 73 and 85 GB for 54 and 62, and took 6% longer.

**More bulk gets ahead of a fault.** `link.bulk_ahead` is 512 KiB. This is the most that the link saw in each run, from just before the first pause:

| KiB | fa98b1fa | 3446fc64 |
| --- | --- | --- |
| drain | 311, 366, 385 | **1,312**, 365, **1,351** |
| database-2m | 338, 324, 278 | 343, 476, **979** |
| small-page-storm | 223, 215, 181 | 307, 424, 358 |
| outrun | 86, 90, 116 | 180, 250, 272 |

The cause is not traced. 1.3 MiB are 0.4 ms of this link, and no p99 shows them. The first suspects are precopy's long frames that are still queued at a pause: d9d3e3b2 widened their window by up to 1 MiB, and 25064dbb gives them their turn 100 µs earlier.
Each gained about 1.5% of the link, so try undoing them one at a time. small-page-storm has no precopy, so its rise must have another cause, such as the smaller slices of c21464b4.
Another quiet machine did not show it: drain had 339 to 451 KiB in four runs, and 330 to 390 without d9d3e3b2.

Three runs cannot tell these from chance: thin-storm's p99, small-page-storm's pause (18.7, 18.8 and 9.8 ms, for 14.5, 11.5 and 11.2), and one fault of 5.1 ms in logged-database-2m.
