# Speed after fa98b1fa: a full link, the coldest blocks first, and a later release

All ran in turn with fa98b1fa on a quiet machine of 32 EPYC cores, with TLS, Debian 12's cipher library, default settings and fresh seeds. A cell has the median, and in brackets the worst run.
What each change gained by itself is on its own page: [the link](../decisions/keeping-the-link-supplied.md), [the order](../decisions/coldest-first.md), [the tail](../decisions/late-release.md), [the pause](../decisions/the-pause-at-768-gib.md) and [other VMs](../decisions/faults-wait-for-nobody-else.md).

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
**More bulk gets ahead of a fault.** `link.bulk_ahead` is 512 KiB. This is the most that the link saw in each run, from just before the first pause:

| KiB | fa98b1fa | 3446fc64 |
| --- | --- | --- |
| drain | 311, 366, 385 | **1,312**, 365, **1,351** |
| database-2m | 338, 324, 278 | 343, 476, **979** |
| small-page-storm | 223, 215, 181 | 307, 424, 358 |
| outrun | 86, 90, 116 | 180, 250, 272 |

The cause is not traced. 1.3 MiB are 0.4 ms of this link, and no p99 shows them. The first suspects are precopy's long frames that are still queued at a pause: d9d3e3b2 widened their window by up to 1 MiB, and 25064dbb gives them their turn 100 µs earlier.
Each gained about 1.5% of the link, so try undoing them one at a time. small-page-storm has no precopy, so its rise must have another cause, such as the smaller slices of c21464b4.

Three runs cannot tell these from chance: thin-storm's p99, small-page-storm's pause (18.7, 18.8 and 9.8 ms, for 14.5, 11.5 and 11.2), and one fault of 5.1 ms in logged-database-2m.
