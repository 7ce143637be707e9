# aac25920 in turn with the release

The storms' p99 fell to between a seventh and a twelfth of that of 7d03e6b5, and no lane was dropped. Every byte was right in every run.
**Most musts are still missed**: narrowly by the storms, and widely by the largest VMs and at 100 Gbit.

## Method
- Two VMs of 32 cores (AMD EPYC) and 128 GiB ran nothing else. Both list VAES, but not AVX-512. On A, at 3.21 GHz, the roofline's probe found that **the cipher runs without VAES**.
  B was not probed. The absolute musts on the data path are for a machine that uses it.
- A's cores waited 65 s for their host in 206 s, and its rates swing by 1.6 times. B's waited 2.8, 17.2 and 7.8 s in stretches of 411, 411 and 285 s. Trust B.
- Scenarios ran on B, under TLS, on default settings and fresh seeds. Both commits had the runner, link, guest and scenarios of aac25920, joined as `./dev bench --against` does.
  There were three rounds, where the musts ask for five, and the release went first in the first and the third. Four runs on B were void, all the release's, and were not replaced.
- The rates are by the functions of `./dev trial roofline`: 6 GiB over bare loopback, on four cores a side. There each commit had its own guest.

```sh
./dev trial roofline --against 7d03e6b5
./dev bench --against 7d03e6b5 thin-storm small-page-storm outrun
```

## The musts
A must on the fault path has to hold in each run. The cells give the range of the runs that were not void.

| fault p99, ms | release | aac25920 | must | verdict |
| --- | --- | --- | --- | --- |
| thin-storm | 74 to 95 | 6.3 to 6.5 | 5.6 | missed |
| small-page-storm | 38 to 41 | 5.3 to 5.4 | under 5 | missed |
| outrun | 20 to 22 | 8.5 to 10.05 | 10 | missed in one run |
| its late queries, s | 1.17 to 1.23 | 1.22 to 1.44 | 1.2 | missed |
| database-2m | 7.9 to 9.7 | 5.3 to 6.55 | 6.5 | missed in one run |
| drain; its blackout | 3.6 to 4.8; 21 to 29 | 2.4 to 2.7; 12 to 13 | under 5; 50 | **met** |
| convoy; its blackout | 5.7; 20 | 2.1 to 2.7; 13 to 18 | under 5; 50 | **met** |
| busy-2m | 3.4 to 3.6 | 3.3 to 3.6 | 3.2 | missed |
| lone-fault-2m | 2.4 to 3.0 | 2.2 to 2.7 | 2.3 | missed in two runs |
| full-size; its late queries, s | not run | 8.9; **8.0** | under 5; 0.3 | both missed |
| full-size-rows; the same | not run | 23.2; **2.0** | under 5; 0.3 | both missed, and local faults have a p99 of 13.4 for 5 |
| big-database; the same | not run | 7.3; 0.43 | under 5; 0.3 | both missed |

Those on the data path go by medians, on B.

| | release | aac25920 | must | verdict |
| --- | --- | --- | --- | --- |
| First pass on four cores, Gbit | 31.1 | 35.1, or 1.13 times | 1.7 times | missed |
| Against QEMU 10's multifd with TLS | 2.1 times | 2.3 times | 3 times | missed |
| CPU time of busy-2m, s | 101 | 86, or 0.85 | 0.7 | missed |
| Patches a second, millions | 2.16 | 2.71 | 2.5 | **met**, but A gave 2.05 |
| fast-busy-2m: Gbit in postcopy, by the link's busy share; p99, ms | 43; 7.1 | 49; 3.1 | 75; 2.5 | both missed |
| fast-1g: slowest fault, ms | 164 and 208 | 142 | 115 | missed |
| fast-drain: all have left, s | 7.5 | 5.8 | 5 | missed |
| fast-drain: worst blackout, ms | 111 | 5.3 | 50 | **met** |
| full-size in all, s | not run | 39.7 | 60 | **met**, in one run |
| Lanes dropped in 33 runs | 82 | 0 | 0 | **met** |

`./dev demo` was not timed. [The pause under QEMU](storms-under-qemu.md#the-pause-step-by-step) has its own page.

## What got worse
- outrun's late queries rose from 1.21 to 1.30 s by the median, and were higher in each pair.
- small-page-storm's blackout was 43, 28 and 93 ms, for the release's 13, 112 and 18. Three runs cannot tell these apart, and both commits passed 50 ms once.
- thin-storm has 1.7 times the faults, and outrun 1.6 times.
- **The late queries of full-size are likely worse than the release's.** They were 8.0 s on B. One more pair, on a third machine C, gave 5.4 s for the release's 0.53.
  Both of those runs were void, with 1.7% and 5.8% of steal, and C's cores waited 234 s in 166 s. But the release had the more steal.
  [An older commit](first-scorecard.md) had 12 to 14 s. The cause was not looked for, nor was full-size-rows run with the release.

## Our own TLS records
They stay only if they save 15% of a whole move's CPU time. The other side is aac25920 with [records-by-openssl.patch](../decisions/records-by-openssl.patch).
**They meet that narrowly.** The time is of both agents together.

| CPU time | by OpenSSL | our own | saved, by medians | in each pair, % |
| --- | --- | --- | --- | --- |
| All of busy-2m on B, s | 99.6, 102.6, 103.0 | 85.2, 86.0, 87.3 | 16% | 14.5, 16.2, 15.2 |
| First pass on B, ns a byte | 1.89, 1.83, 1.99 | 1.60, 1.48, 1.58 | 16% | 15, 19, 20 |
| First pass on A, ns a byte | 2.19, 2.61, 2.63, 1.86, 2.01 | 1.54, 2.16, 2.14, 1.40, 1.39 | 30% | 30, 17, 19, 25, 31 |
| A patch on B, µs | 2.33, 2.36, 2.81 | 2.28, 2.42, 3.05 | nothing | 2, -2, -8 |

In those runs of busy-2m the p99 was 3.10, 3.35 and 3.38 ms by OpenSSL, and 3.25, 3.23 and 3.32 by our own.

## Every run of the roofline
| | machine | release | records by OpenSSL | aac25920 |
| --- | --- | --- | --- | --- |
| First pass, Gbit | B | 31.1, 30.2, 31.3 | 28.5, 28.8, 27.3 | 34.6, 36.7, 35.1 |
| | A | 24.9, 19.8, 21.5, 31.3, 32.9 | 25.1, 20.8, 20.5, 29.4, 27.2 | 36.4, 24.9, 25.0, 40.5, 39.6 |
| Patches a second, millions | B | 2.15, 2.16, 2.32 | 2.84, 2.61, 2.29 | 2.71, 2.74, 2.07 |
| | A | 1.61, 1.13, 1.39 | 1.85, 1.97, 1.84 | 2.54, 2.05, 1.88 |

QEMU's multifd with TLS carried 13.7, 15.5 and 14.9 Gbit on B, and 13.0, 14.9 and 14.2 on A.

These are the cycles a byte, at the source and the destination, in one first pass of each commit on A. At the limits its cores would carry 75 Gbit.

| stage | release, at 27 Gbit | aac25920, at 35 | limit |
| --- | --- | --- | --- |
| sockets | 1.06/0.90 | 0.95/0.68 | 0.47/0.31 |
| copies, hash, tags | 0.88/0.49 | 0.64/0.30 | 0.14/0.22 |
| cipher | 0.97/1.10 | 0.87/0.94 | 0.76/0.76 |
| sleeping, waking | 0.16/0.15 | 0.10/0.08 | |
| page faults, other | 0.10/0.03 | 0.07/0.02 | |
| TLS's own work | 0.21/0.24 | 0.02/0.03 | |
| core and lock | 0.30/0.25 | 0.13/0.12 | |
| all | 3.67/3.16 | 2.79/2.17 | 1.37/1.29 |

## Every run of the scenarios
With several VMs, faults and dropped lanes are sums, the total lasts until all have left, and the other times are the worst VM's.
Gbit is over the whole move. Cores are the source's and the destination's.

| scenario | commit | p99, ms | faults | slowest, ms | late, s | blackout, ms | total, s | Gbit | cores | lanes dropped |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm | release | 95.27 | 3,412 | 124.7 | 0.18 | 26.6 | 5.00 | 21.0 | 3.96/3.19 | 0 |
| | release | 74.08 | 3,826 | 109.6 | 0.17 | 11.4 | 4.95 | 21.2 | 3.88/3.11 | 0 |
| | release | 79.09 | 3,696 | 119.9 | 0.17 | 10.2 | 5.04 | 20.8 | 4.02/3.22 | 0 |
| | aac25920 | 6.51 | 6,427 | 7.9 | 0.05 | 6.8 | 4.80 | 21.8 | 3.38/2.72 | 0 |
| | aac25920 | 6.44 | 6,364 | 7.6 | 0.05 | 7.6 | 4.86 | 21.6 | 3.46/2.73 | 0 |
| | aac25920 | 6.33 | 6,406 | 12.8 | 0.06 | 8.2 | 4.87 | 21.5 | 3.57/2.81 | 0 |
| the same on A | release | 104.69 | 3,852 | 127.7 | 0.20 | 17.2 | 5.01 | 20.9 | 4.07/3.28 | 0 |
| | aac25920 | 6.52 | 6,235 | 8.8 | 0.05 | 10.5 | 4.86 | 21.6 | 3.56/2.79 | 0 |
| small-page-storm | release | 39.63 | 25,592 | 61.2 | 1.79 | 13.0 | 4.99 | 13.8 | 4.42/4.96 | 0 |
| | release | 41.35 | 24,056 | 58.7 | 1.55 | 112.4 | 4.76 | 14.5 | 4.34/4.85 | 0 |
| | release | 38.47 | 23,662 | 57.8 | 1.53 | 18.1 | 4.83 | 14.3 | 4.18/4.76 | 0 |
| | aac25920 | 5.25 | 19,289 | 7.5 | 0.01 | 42.9 | 4.30 | 16.0 | 2.98/4.34 | 0 |
| | aac25920 | 5.40 | 19,355 | 6.9 | 0.00 | 28.3 | 4.32 | 15.9 | 2.98/4.10 | 0 |
| | aac25920 | 5.29 | 19,475 | 7.9 | 0.00 | 92.6 | 4.42 | 15.6 | 2.97/4.03 | 0 |
| outrun | release | 22.02 | 4,233 | 26.5 | 1.23 | 7.5 | 7.50 | 22.1 | 4.61/3.23 | 0 |
| | release | 21.79 | 4,046 | 24.3 | 1.17 | 5.7 | 7.53 | 21.9 | 5.00/3.49 | 0 |
| | release | 20.17 | 3,805 | 26.0 | 1.21 | 7.7 | 7.72 | 21.5 | 4.57/3.28 | 0 |
| | aac25920 | 8.49 | 6,367 | 12.1 | 1.30 | 6.1 | 7.45 | 22.0 | 4.21/2.86 | 0 |
| | aac25920 | 8.91 | 6,324 | 11.9 | 1.22 | 7.5 | 7.62 | 21.6 | 4.18/2.90 | 0 |
| | aac25920 | 10.05 | 6,349 | 13.2 | 1.44 | 6.4 | 7.57 | 21.7 | 4.15/2.87 | 0 |
| database-2m | release | 7.86 | 7,871 | 13.1 | 1.04 | 3.1 | 8.90 | 20.4 | 5.64/3.63 | 0 |
| | release | 8.43 | 7,895 | 14.2 | 1.18 | 5.5 | 9.14 | 19.9 | 5.75/3.65 | 0 |
| | release | 9.71 | 7,907 | 11.0 | 1.17 | 3.1 | 9.17 | 19.9 | 5.80/3.64 | 0 |
| | aac25920 | 5.94 | 8,185 | 10.1 | 0.88 | 3.1 | 8.96 | 20.4 | 4.96/3.04 | 0 |
| | aac25920 | 6.55 | 8,185 | 12.1 | 1.00 | 3.3 | 9.30 | 20.0 | 5.08/3.06 | 0 |
| | aac25920 | 5.33 | 8,122 | 9.7 | 0.78 | 3.2 | 8.92 | 20.5 | 4.91/2.96 | 0 |
| busy-2m | release | 3.62 | 1,865 | 6.4 | 0.00 | 4.1 | 12.71 | 21.5 | 4.41/3.54 | 0 |
| | release | 3.59 | 1,780 | 10.0 | 0.00 | 5.3 | 12.74 | 21.4 | 4.53/3.74 | 0 |
| | release | 3.38 | 1,616 | 6.0 | 0.00 | 3.7 | 12.57 | 21.5 | 4.35/3.50 | 0 |
| | aac25920 | 3.31 | 1,728 | 5.3 | 0.00 | 3.2 | 12.51 | 21.6 | 3.80/3.08 | 0 |
| | aac25920 | 3.27 | 1,696 | 4.4 | 0.00 | 3.4 | 12.57 | 21.6 | 3.96/3.13 | 0 |
| | aac25920 | 3.62 | 1,755 | 11.0 | 0.00 | 3.0 | 12.60 | 21.6 | 3.79/3.06 | 0 |
| lone-fault-2m | release | 3.03 | 1,253 | 9.3 | 0.00 | 2.2 | 6.25 | 22.0 | 3.74/3.25 | 0 |
| | release | 2.68 | 1,308 | 7.1 | 0.00 | 2.2 | 6.27 | 21.9 | 4.15/3.53 | 0 |
| | release | 2.44 | 1,177 | 5.0 | 0.00 | 2.4 | 6.48 | 21.3 | 4.07/3.56 | 0 |
| | aac25920 | 2.72 | 1,270 | 6.3 | 0.01 | 2.4 | 6.25 | 22.0 | 3.41/2.93 | 0 |
| | aac25920 | 2.24 | 1,217 | 6.5 | 0.00 | 2.9 | 6.22 | 22.1 | 3.48/2.98 | 0 |
| | aac25920 | 2.69 | 1,227 | 5.3 | 0.00 | 2.7 | 6.31 | 21.8 | 3.55/3.19 | 0 |
| drain | release | 3.60 | 212 | 3.6 | 0.00 | 21.0 | 10.05 | 20.1 | 7.32/4.85 | 0 |
| | release, void | 3.70 | 215 | 4.0 | 0.00 | 15.7 | 10.80 | 19.0 | 7.54/5.03 | 0 |
| | release | 4.76 | 199 | 5.2 | 0.00 | 29.1 | 10.48 | 19.3 | 7.54/5.00 | 0 |
| | aac25920 | 2.42 | 103 | 2.5 | 0.00 | 13.4 | 8.76 | 21.1 | 4.32/3.16 | 0 |
| | aac25920 | 2.73 | 105 | 3.1 | 0.00 | 11.7 | 9.02 | 20.4 | 4.57/3.31 | 0 |
| | aac25920 | 2.63 | 122 | 2.9 | 0.00 | 12.1 | 8.96 | 20.6 | 4.59/3.30 | 0 |
| convoy | release, void | 37.81 | 302 | 46.8 | 0.07 | 17.4 | 10.76 | 18.4 | 3.20/3.69 | 22 |
| | release | 5.69 | 304 | 7.2 | 0.00 | 20.0 | 11.72 | 18.1 | 3.26/3.74 | 25 |
| | release, void | 35.68 | 522 | 41.4 | 0.08 | 72.6 | 12.27 | 17.5 | 2.91/3.77 | 25 |
| | aac25920 | 2.27 | 122 | 2.5 | 0.00 | 12.7 | 9.47 | 19.6 | 1.84/2.86 | 0 |
| | aac25920 | 2.13 | 116 | 2.3 | 0.00 | 12.7 | 9.24 | 19.7 | 1.79/2.91 | 0 |
| | aac25920 | 2.71 | 141 | 2.9 | 0.00 | 17.9 | 9.75 | 19.0 | 1.68/3.04 | 0 |
| fast-drain | release | 42.14 | 2,016 | 42.1 | 0.63 | 249.4 | 7.50 | 27.2 | 5.67/5.13 | 0 |
| | release | - | 0 | - | 0.05 | 48.4 | 8.21 | 24.7 | 5.57/4.96 | 8 |
| | release | 39.93 | 378 | 44.4 | 0.13 | 110.9 | 6.79 | 29.4 | 5.64/5.42 | 1 |
| | aac25920 | - | 0 | - | 0.00 | 5.3 | 5.76 | 34.6 | 5.08/4.78 | 0 |
| | aac25920 | - | 0 | - | 0.00 | 5.0 | 5.58 | 35.7 | 5.18/4.94 | 0 |
| | aac25920 | - | 0 | - | 0.00 | 5.6 | 6.15 | 32.5 | 4.99/4.59 | 0 |
| fast-busy-2m | release | 7.10 | 6,241 | 10.8 | 0.00 | 2.8 | 5.55 | 37.2 | 6.69/6.13 | 0 |
| | release | 5.43 | 6,455 | 15.5 | 0.00 | 2.7 | 5.82 | 35.5 | 6.68/5.96 | 0 |
| | release | 7.09 | 6,147 | 23.4 | 0.00 | 2.7 | 5.47 | 37.8 | 6.69/6.12 | 1 |
| | aac25920 | 2.79 | 5,479 | 6.9 | 0.00 | 2.8 | 5.07 | 40.8 | 5.96/5.60 | 0 |
| | aac25920 | 3.08 | 5,451 | 6.2 | 0.00 | 3.6 | 4.79 | 43.1 | 6.04/5.65 | 0 |
| | aac25920 | 5.28 | 5,492 | 7.2 | 0.00 | 2.7 | 4.91 | 42.1 | 6.20/5.76 | 0 |
| fast-1g | release, void | 180.73 | 13 | 180.7 | 2.40 | 2.4 | 2.96 | 46.6 | 6.68/6.52 | 0 |
| | release | 207.96 | 12 | 208.0 | 2.40 | 2.4 | 2.97 | 46.4 | 6.69/6.41 | 0 |
| | release | 163.62 | 10 | 163.6 | 2.00 | 2.6 | 2.82 | 48.8 | 6.61/6.43 | 0 |
| | aac25920 | 143.51 | 6 | 143.5 | 1.20 | 2.7 | 2.37 | 58.1 | 6.28/6.32 | 0 |
| | aac25920 | 140.84 | 10 | 140.8 | 1.80 | 2.4 | 2.35 | 58.8 | 6.21/6.30 | 0 |
| | aac25920 | 141.78 | 9 | 141.8 | 1.40 | 2.4 | 2.46 | 56.2 | 6.28/6.27 | 0 |
| full-size | aac25920 | 8.85 | 8,121 | 11.1 | 8.00 | 23.9 | 39.72 | 7.6 | 5.69/4.73 | 0 |
| the same on C | release, void | 114.07 | 7,167 | 201.2 | 0.53 | 36.2 | 113.72 | 4.5 | 6.35/3.58 | 0 |
| | aac25920, void | 8.68 | 8,297 | 13.2 | 5.40 | 27.3 | 37.12 | 7.8 | 5.63/4.74 | 0 |
| full-size-rows | aac25920 | 23.18 | 7,072 | 44.1 | 2.04 | 48.0 | 32.90 | 5.3 | 5.79/4.89 | 0 |
| big-database | aac25920 | 7.32 | 21,969 | 12.7 | 0.43 | 19.3 | 31.74 | 19.9 | 4.11/2.87 | 0 |

In the void runs of drain and convoy, the link's emulator was 549, 307 and 269 µs late at p99, and the first also lost 1.1% to steal. In that of fast-1g it carried only 91% of the rate.
At 768 GiB an agent took at most 3,483 MiB, of the 10,086 that it may.
