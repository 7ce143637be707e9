# A kernel queue, slow links, size and cost

**Problem.** Our benchmarks ran through a link emulator, on VMs of a few sizes. We did not know whether the bound of
512 KiB on queued background data (*bulk*) holds in a real kernel queue or on a link that slows down, whether anything
grows with a VM's size, or what an agent costs in CPU.

**Method.** These are the first runs of [`./dev trial`](../../lab/trials/README.md), which measures each of those.

**Result.** The bound works on a kernel queue at 9 Gbit, and at 25 Gbit the trial could not tell. After a link slowed
down, the bound often took longer than we want to hold again. Neither downtime nor fault time grew with size.

> **Older figures.** The pacer [has been reworked since](../replaced/pacing-in-noise.md).

The runs had TLS and hugetlb. They had 20 cores of a shared 32-core machine, on which builds were running (a load of 96
to 182). The agent was a working copy just after e305321, with changes to the pacer. Every run that finished is here,
and each was right in every byte. Two figures in a cell are two runs.

The machine's noise is in all of them: busy-2m itself had a p99 of 7.1 ms at the time.

## A real kernel queue
short-busy through `tc tbf` on a veth pair, with no added delay. The backlog is sampled about 7,000 times a second.
Rates include headers, and `link.rate` is 23.91 Gbit unless the row says otherwise. "No bound" is `link.rate` 1000Gbit
and `link.bulk_ahead` 64MiB.

| tbf | case | Gbit | backlog p50, KiB | p99 | max | samples over 512 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | bulk alone | 21.3, 16.6 | 56, 0 | 492, 309 | 1511, 1019 | 0.86%, 0.15% |
| 25 | `link.rate` 25Gbit | 20.3 | 0 | 429 | 1214 | 0.41% |
| 25 | 6 lanes | 16.1 | 0 | 295 | 1314 | 0.15% |
| 25 | no bound | 17.8 | 0 | 332 | 1928 | 0.39% |
| 25 | no bound, 6 lanes | 15.9 | 0 | 240 | 1232 | 0.11% |
| drops to 9 | bulk alone | 8.6, 7.8 | 0, 0 | 374, 324 | 612, 614 | 0.23%, 0.16% |
| drops to 9 | no bound | 7.9 | 324 | 1566 | 2130 | 41% |

| tbf, with faults | Gbit | fault p50, ms | p99 | max |
| --- | --- | --- | --- | --- |
| 25 | 20.2, 16.5 | 2.6, 3.2 | 11.5, 15.3 | 14.6, 19.1 |
| drops to 9 for 1.5 s | 8.7 | 6.4 | 77 | 104 |

- **At 9 Gbit the bound works on a kernel queue**: 0.2% of samples are over it, against 41% without it. It held again
  10 ms and 2 ms after `tc` had returned.
- **At 25 Gbit the check shows nothing.** Even with no bound, TCP did not fill this link, so no queue stood. We guessed
  that three connections (*lanes*) lacked CPU, but six were no faster. The cause is not known.
- The maximum was over 512 KiB in every run, and the fault p99 over 5 ms. At 9 Gbit the latter is to be expected: 640
  faults a second ask for up to 10.7 Gbit.

## A link that slows down
The emulated link drops from 25 to 9 Gbit for 2 s (slow-link).

| | bulk alone | with faults |
| --- | --- | --- |
| until 512 KiB holds for 100 ms on end, ms | 102, 126 | 7, 176 |
| most bulk queued, KiB | 2870, 4808 | 1466, 3927 |
| later milliseconds over the bound | 56, 30 | 12, 5 |
| link busy during the drop | 76%, 86% | 83%, 89% |
| until 95% of the full rate is back, ms | 61, 37 | 238, 71 |
| fault p99, ms | | 8.5, 6.5 |

**Three of four runs miss the 50 ms that is wanted.** One late millisecond starts the count anew, and an emulator that
is held up delivers in bursts too, so these runs cannot say whose fault it is.

A link of 0.4 Gbit and 750 µs each way, where a page takes 42 ms. 256 MiB, and about 40 faults, so the p99 is the
slowest. No lane reconnected.

| `link.rate` | 25Gbit | 0.4Gbit |
| --- | --- | --- |
| bytes beyond the VM's size, MiB | 0.76, 0.74 | 0.62, 0.62 |
| most bulk ahead, KiB | 2901, 633 | 250, 252 |
| the same after the first second | 404, 478 | 250, 252 |
| fault p50, ms | 45.6, 45.2 | 47.5, 45.7 |
| slowest fault, ms | 104, 169 | 50.4, 49.3 |
| link busy | 96%, 96% | 82%, 82% |

A wrong rate costs 0.14 MiB at most, which is less than a chunk. The right rate leaves 18% of this link idle.

## Size
busy-2m, one run each.

| GiB | blackout, ms | fault p50 | p99 | link busy | cores, source and destination | extra MiB | allowed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3.98 | 2.30 | 7.88 | 82% | 2.6, 1.8 | 51 | 276 |
| 16 | 4.02 | 2.13 | 7.10 | 88% | 2.6, 1.8 | 101 | 338 |
| 32 | 4.76 | 1.91 | 5.89 | 94% | 2.7, 1.9 | 166 | 420 |
| 48 | 3.39 | 1.74 | 3.33 | 96% | 2.7, 1.9 | 232 | 502 |

Neither blackout nor fault time grows with memory. The p99 probably falls because the machine grew quieter: the load was
96 as the last run began. Extra memory grows by 4.1 MiB for each GiB, where 5.1 is allowed. An earlier run at 48 GiB was
cut off by our own time limit, and left no figures.

## Cost
An idle agent took 3.2 to 4.4 ms of CPU in 10 s (0.04% of a core), in 45 to 51 wake-ups. It made no difference whether
it was new, had sent a VM, or held one.

8 GiB of pure postcopy over bare loopback, with an idle guest and no bound; one run each:

| `link.bulk_lanes` | Gbit | source cores | destination cores |
| --- | --- | --- | --- |
| 3 | 38.9 | 2.8 | 2.2 |
| 6 | 70.3 | 5.4 | 4.4 |
| 8 | 87.6 | 7.0 | 5.6 |

Each of the source's lanes takes nearly a core, and carries 11 to 13 Gbit.
