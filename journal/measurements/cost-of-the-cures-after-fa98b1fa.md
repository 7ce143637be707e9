# What the cures after fa98b1fa cost the data path

**Method.** fa98b1fa and f7042d35 ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else: `./dev bench lab/scenarios/NAME.json --brief`. All runs are given, in their order. None was void.

| scenario | | fa98b1fa | f7042d35 |
| --- | --- | --- | --- |
| thin-storm | p99, ms | 4.58, 4.08, 4.87 | 4.12, 4.35, 4.33 |
| | pause, ms | 10.1, 13.1, 8.6 | 11.4, 12.7, 10.4 |
| small-page-storm | p99, ms | 3.54, 3.43, 3.30 | 3.30, 3.34, 3.20 |
| | pause, ms | 8.3, 8.0, 9.9 | 8.6, 9.6, 12.2 |
| busy-2m | p99, ms | 3.34, 3.29, 3.44 | 3.70, 3.19, 3.17 |
| | slowest fault, ms | 7.2, 11.8, 16.5 | 6.6, 32.8, 7.8 |
| | pause, ms | 3.2, 3.5, 5.9 | 12.0, 3.4, 3.5 |
| fast-move | total, s | 3.5, 3.5, 3.4 | 3.5, 3.7, 3.3 |
| | Gbit/s | 61.4, 60.3, 63.6 | 61.9, 56.8, 64.8 |

**Result.** No median of f7042d35 is worse than the worst run of fa98b1fa. busy-2m had one long pause and one slow fault, which were not traced. fast-move missed its limit on the rate in all six runs.

**Not measured.** Threads stand in for vCPUs here, so this says nothing of the cures in QEMU's adapter: the checks of disks, the fence, and small pages that are now private.
