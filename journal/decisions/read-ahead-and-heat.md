# Fewer faults: read-ahead, hot memory, and when to switch over

> **Partly replaced.** With a dirty log, passes go on for longer, and the test for rewritten memory is stricter. See
> [short-passes](short-passes.md) and [precopy-order](precopy-order.md).

**Problem.** Every page has to be sent, so a good order is free, and each page that arrives before it is touched saves a
fault. But the guest gives no hints: we know only its faults and which pages it has written.

**Options.** In postcopy, send pages in address order, or read ahead of recent faults. In precopy, make a fixed number
of passes or go on while they shrink, and either resend memory that is always rewritten or leave it for postcopy.

**Choice.** Read ahead. Go on while passes shrink. Leave rewritten memory for postcopy, which lost at first and won once
hashing was faster.

Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

## Read-ahead (`read_ahead`)
Background transfer (*bulk*) goes first to the memory just after recent faults, and the range that it reads ahead
doubles when a fault lands in or just past it. With read-ahead off, bulk goes in address order. Two runs each on fresh
seeds, and one of moving-heat.

| trial | read-ahead | faults | stall s | p50 ms | p99 ms | slowest ms | busy % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| scans | **on** | 264, 290 | 0.48, 0.52 | 1.74, 1.76 | 3.15, 3.00 | 4.68, 3.89 | 98.0, 97.7 |
| | off | 929, 943 | 1.75, 1.75 | 1.81, 1.74 | 2.86, 3.05 | 3.17, 5.48 | 96.5, 97.0 |
| hot-range | **on** | 331, 340 | 0.68, 0.67 | 1.82, 1.78 | 4.47, 3.43 | 4.96, 4.71 | 95.0, 98.4 |
| | off | 783, 777 | 1.51, 1.47 | 1.78, 1.75 | 3.50, 3.28 | 4.00, 3.86 | 97.9, 97.7 |
| moving-heat | **on** | 749 | 1.44 | 1.81 | 3.17 | 3.90 | 97.3 |
| | off | 708 | 1.32 | 1.73 | 3.30 | 6.26 | 97.4 |

We keep it. It cuts stall by 71% on scans and by 55% on a hot range. It makes no fault faster, and on hot-range the p99
of those that remain was higher. When the hot set is scattered and moves, it does not help: stall was 9% higher, in one
run, which cannot tell harm from a different seed.

## The moment of switchover
Precopy goes on while each pass takes under three quarters of the work of the one before. These are single runs of
database-2m.

| passes | stall s | p50 / p99 / slowest ms | postcopy s | total s | link MB |
| --- | --- | --- | --- | --- | --- |
| 0 | 327.5 | 44.33 / 45.85 / 57.16 | 5.60 | 6.2 | 17,208 |
| 1 | 71.3 | 9.88 / 11.70 / 15.71 | 1.36 | 7.8 | 21,284 |
| **our rule**, which made 3; the machine's hypervisor was busy | 66.9 | 11.02 / 18.39 / 24.81 | 1.25 | 14.6 | 32,504 |
| **our rule**, at commit 69e7fe5 | 45.0 | | 1.00 | 12.0 | |

The first pass removes 78% of the stall. Later ones took 6 to 37% off the rest, for 4 to 7 s more and half as many bytes
again. We keep the rule, since the guest feels stall and postcopy is the time in which losing either host loses the VM.
Whoever is in a hurry to empty a host should ask for one pass.

## Skipping what is rewritten (`skip_rewritten`)
A chunk that one pass finds almost wholly rewritten will probably be rewritten again, so this option leaves it until
after switchover. These too are single runs of database-2m.

| commit | skipping | stall s | postcopy s | total s | link MB |
| --- | --- | --- | --- | --- | --- |
| 69e7fe5 | **no** | 45.0 | 1.00 | 12.0 | |
| | yes | 49.0 | 1.18 | 12.7 | |
| 9e88322 | **no**; the machine's hypervisor was busy | 66.9 | 1.25 | 14.6 | 32,504 |
| | yes | 52.1 | 1.23 | 13.2 | 31,507 |

It lost the first pair. It won the second, but against a disturbed run, and both of its runs are worse than the
undisturbed one without it. With no gain shown, it was removed.

## A second try at leaving it for postcopy
On paper that should have won. The database's stall is its 64 vCPUs waiting for the records that changed since each was
last sent, and 0.7 s of every pass went on its write-ahead log, for nothing. But hashing was then so slow that passes
could not get shorter. With [a faster hash](fingerprints.md) we tried again. Three runs of database-2m each:

| | stall s | fault p50 ms | fault p99 ms | postcopy s | total s |
| --- | --- | --- | --- | --- | --- |
| before, with GHASH | 50.2, 50.4, 48.9 | 9.4 to 9.9 | 14.6, 16.4, 13.9 | 1.0 | 12.3, 12.5, 12.3 |
| left for postcopy once it has been sent twice and rewritten both times | 42.7, 39.7, 47.3 | 6.4 to 6.9 | 9.9, 8.5, 10.0 | 1.1 | 14.1, 13.9, 15.9 |
| **left out of one pass, as a trial** | 50.0, 40.5, 42.3 | 5.8 to 6.6 | 18.6, 6.9, 7.4 | 1.2 to 1.3 | 15.2, 11.7, 12.3 |

The first run of the last row was on a host that held the machine up for 26 s in all. The rows also differ in the hash,
so on an EPYC of family 26, with the faster hash (NH) in both, we ran one pair: 26.0 s of stall with nothing left for
postcopy, and 17.6 s with the middle row's rule, for a total of 10.2 and 12.2 s.

The middle row sends the write-ahead log once more to be sure that it is rewritten, and that broke the scenario's limit
on total time. Leaving it out of a pass costs nothing if the guess was wrong: the next scan shows how much of it was
written again, and if a quarter was not, it goes back into precopy, so that a VM that can converge still does.

Postcopy is not ordered by how often pages are written. On huge pages, a page that is written twice as often also has
about twice the bytes to patch, so the faults saved for each byte sent come out the same. That is an argument, and was
not measured.

## Wrong guesses
- That resending hot chunks was much of precopy's cost. Skipping them saved 3% of the bytes, in four passes instead of
  three.
- That a wrong read-ahead cannot cost anything, because every page is sent anyway. That holds for bytes. For stall,
  moving-heat leaves it open.
