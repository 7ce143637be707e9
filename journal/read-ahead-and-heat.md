# Fewer faults: read-ahead, heat, and when to switch over

Every page has to be sent, so a good order is free, and each page that arrives before it is touched
saves a fault. The guest gives no hints: we know only its faults and which pages it has written.

The rivals are in commit 9e88322, chosen with `--set trial.KEY=VALUE`. Commit 1dc28ae, "Remove the
rival designs that lost", took them out.
The machine was a 32-core AMD EPYC (family 25, no AVX-512; Linux 6.18) that ran nothing else.

## Read-ahead (`read_ahead`)
Bulk goes first to the memory just after recent faults, and a stretch doubles when a fault lands in or
just past it. The rival sends bulk in address order. Two runs each on fresh seeds, and one of moving-heat.

| trial | read-ahead | faults | stall s | p50 ms | p99 ms | slowest ms | busy % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| scans | **on** | 264, 290 | 0.48, 0.52 | 1.74, 1.76 | 3.15, 3.00 | 4.68, 3.89 | 98.0, 97.7 |
| | off | 929, 943 | 1.75, 1.75 | 1.81, 1.74 | 2.86, 3.05 | 3.17, 5.48 | 96.5, 97.0 |
| hot-range | **on** | 331, 340 | 0.68, 0.67 | 1.82, 1.78 | 4.47, 3.43 | 4.96, 4.71 | 95.0, 98.4 |
| | off | 783, 777 | 1.51, 1.47 | 1.78, 1.75 | 3.50, 3.28 | 4.00, 3.86 | 97.9, 97.7 |
| moving-heat | **on** | 749 | 1.44 | 1.81 | 3.17 | 3.90 | 97.3 |
| | off | 708 | 1.32 | 1.73 | 3.30 | 6.26 | 97.4 |

We keep it. It cuts stall by 71% on scans and by 55% on a hot range. It makes no fault faster, and on
hot-range the p99 of those that remain was higher. When the hot set is scattered and moves, it does
not help: stall was 9% higher, in one run, which cannot tell harm from a different seed.

## The moment of switchover
Precopy goes on while each pass takes under three quarters of the work of the one before.
These are single runs of database-2m.

| passes | stall s | p50 / p99 / slowest ms | postcopy s | total s | link MB |
| --- | --- | --- | --- | --- | --- |
| 0 | 327.5 | 44.33 / 45.85 / 57.16 | 5.60 | 6.2 | 17,208 |
| 1 | 71.3 | 9.88 / 11.70 / 15.71 | 1.36 | 7.8 | 21,284 |
| **our rule**, which made 3; the machine's own host was busy | 66.9 | 11.02 / 18.39 / 24.81 | 1.25 | 14.6 | 32,504 |
| **our rule**, at commit 69e7fe5 | 45.0 | | 1.00 | 12.0 | |

The first pass removes 78% of the stall. Later ones took 6 to 37% off the rest, for 4 to 7 s more and
half as many bytes again. We keep the rule, since the guest feels stall and postcopy is the time at
risk. Whoever is in a hurry to empty a host should ask for one pass.

## Skipping what is rewritten (`skip_rewritten`)
A chunk that one pass finds almost wholly rewritten will probably be rewritten again, so the rival
leaves it until after switchover. These too are single runs of database-2m.

| commit | skipping | stall s | postcopy s | total s | link MB |
| --- | --- | --- | --- | --- | --- |
| 69e7fe5 | **no** | 45.0 | 1.00 | 12.0 | |
| | yes | 49.0 | 1.18 | 12.7 | |
| 9e88322 | **no**; the machine's own host was busy | 66.9 | 1.25 | 14.6 | 32,504 |
| | yes | 52.1 | 1.23 | 13.2 | 31,507 |

It lost the first pair. It won the second, but against a disturbed run, and both of its runs are worse
than the undisturbed one without it. With no gain shown, it went. Ordering by write heat was otherwise
not built.

## Wrong guesses
- That resending hot chunks was much of precopy's cost. Skipping them saved 3% of the bytes, in four
  passes instead of three.
- That a wrong read-ahead cannot cost anything, because every page is sent anyway. That holds for
  bytes. For stall, moving-heat leaves it open.
