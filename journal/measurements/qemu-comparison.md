# Measuring against QEMU's own postcopy

**Problem.** We need to know whether pageferry is better than the postcopy that QEMU already has, by a measure that
favours neither.

**Method.** Both move the same guest, and are [timed from outside](../../lab/qemu/README.md), with `perf` and QMP's events.
That agrees with our own figures: in one run `perf` gave a p99 of 2.52 ms for 519 faults, and the agent 2.49 ms for 514.

**Result.** pageferry's faults and stall are shorter in every case. QEMU has the better p99 at the guest's client, and
finished sooner on a crowded machine.

> **Older figures.** These are from before the adapter took [QEMU's dirty log](../decisions/qemu-dirty-log.md).
> [docs/performance.md](../../docs/performance.md) has the latest.

## The figures
Medians of three runs, as pageferry / QEMU, on a quiet VM with 32 EPYC cores and Linux 6.18. A case is named for its
page size, and for whether one thread or many write in the guest. The client writes to Redis in the guest.

| case | faults | p50 ms | p99 ms | slowest ms | stall s | blackout ms | total s | client p99 ms | client's slowest ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2m-one | 175 / 247 | 0.98 / 4.32 | 2.13 / 18.7 | 3.78 / 22.5 | 0.18 / 1.37 | 17 / 31 | 1.68 / 2.92 | 9.1 / 3.8 | 179 / 298 |
| 2m-many | 1537 / 984 | 2.99 / 8.16 | 4.25 / 26.0 | 5.86 / 32.9 | 4.48 / 8.59 | 27 / 39 | 2.25 / 3.11 | 8.1 / 6.1 | 276 / 314 |
| 1g-one | 4 / 5 | 114 / 530 | 122 / 1694 | 122 / 1694 | 0.38 / 4.53 | 178 / 4458 | 1.70 / 7.39 | 5.6 / 3.9 | 357 / 5292 |
| 1g-many | 17 / 12 | 230 / 299 | 383 / 1670 | 383 / 1670 | 3.46 / 5.71 | 397 / 4329 | 2.25 / 8.34 | 7.3 / 4.0 | 774 / 8636 |
| 2m-one, TLS | 197 / 285 | 1.02 / 9.12 | 3.43 / 53.9 | 4.66 / 56.5 | 0.21 / 6.96 | 18 / 126 | 1.75 / 15.07 | 9.6 / 5.1 | 152 / 550 |

Part of the lead with one thread is fewer bytes: it rewrites only some blocks of each page during the pass, and QEMU
sends the whole page again. Eight threads rewrite nearly all of them.

The 2 MiB cases were repeated on commit 7a4cdc0, on the same kind of machine and without TLS. The lead in blackout is
gone there, but [that figure varies more than the two differ](blackout.md).

| case | faults | p50 ms | p99 ms | slowest ms | stall s | blackout ms | total s | client p99 ms | client's slowest ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2m-one | 94 / 326 | 0.98 / 3.30 | 3.44 / 16.0 | 3.44 / 21.9 | 0.11 / 1.37 | 30 / 32 | 1.63 / 3.31 | 8.4 / 4.1 | 241 / 201 |
| 2m-many | 1559 / 1002 | 3.00 / 7.48 | 4.43 / 27.5 | 7.62 / 37.5 | 4.53 / 8.96 | 36 / 32 | 2.24 / 3.31 | 8.7 / 5.3 | 258 / 314 |

Five later runs, on a machine whose host was busier:

| case | faults | p50 ms | p99 ms | slowest ms | stall s | blackout ms | total s | client p99 ms | client's slowest ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2m-many | 1467 / 1111 | 2.92 / 9.66 | 5.09 / 24.3 | 6.85 / 30.9 | 4.31 / 12.2 | 41 / 51 | 2.50 / 4.08 | 13.3 / 7.7 | 280 / 328 |

## Where QEMU is better
- **The client's p99, in every case.** The client sends one write at a time, so a long stall is one sample, and the rest
  come mostly from precopy, of which QEMU has more. Whether our precopy also slows the guest more has not been looked
  into.
- **Total time on a crowded machine.** With 12 cores that other work shared, QEMU finished the 2 MiB cases in 2.4 to
  5.9 s, and pageferry in 3.3 to 18 s. Its precopy was the slow part: in a run that we traced, our sending rate kept
  falling from over 20 Gbit to 5. The likely cause is that the pacer takes a thread that ran late for a queue on the
  link, and backs off although no vCPU is waiting. QEMU just fills the link.
  [That has since been eased](../replaced/pacing-in-noise.md#late-threads), but not compared again on crowded cores.

## A trap
With its default downtime limit, QEMU counts a pass as over when 300 ms of it are left. The limit is set to 1 ms, so
that one pass means the same for both.
