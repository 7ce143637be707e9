# Precopy sends the coldest blocks first

**Problem.** In `crowd`, 300 vCPUs together outwrite the link. Their faults spend 98% of the time behind other faults, so the wait follows the bytes that precopy leaves: 3.1 GB, and a p99 of 48 ms.
Passes went in the order of addresses, and spent the link on blocks that were written again at once. The one rule against that left out what two scans in a row had found, and only once passes gained little.

**Choice.** Count for each block how many scans have found it written. Scan all memory several times within a long pass, the first included. Leave out the blocks over a ceiling, which rises as the colder ones run out.
[The core's README](../../src/core/README.md#the-order-of-precopy) has the rules.

## Two designs
| | |
| --- | --- |
| **Counts from the passes' own scans** | No more traps than before, and no change to the sweep. But a pass takes seconds, so a block has been looked at two or three times when the move should end |
| **Rounds of scans within a pass** | Chosen. A look every 150 to 350 ms, for twice the traps |

Fault p99 in ms, in the simulator, on one seed. Precopy was held to the first pass that ended after 13 s, so totals lie between 13.5 and 14.7 s. All VMs have 16 GiB.
The last three have the guests of [the crowds below](#crowds-of-768-gib), whose hot sets move.

| | crowd | mild skew | wide records | steep skew |
| --- | --- | --- | --- | --- |
| The order of addresses | 25.2 | 29.4 | 33.6 | 26.2 |
| Counts from the passes' own scans | 19.9 | 27.3 | 32.5 | **29.3** |
| Rounds, from the second pass | 17.8 | 26.9 | **35.7** | 26.2 |
| Rounds from the first pass, with counts that are only halved as the ceiling rises | 14.2 | 28.3 | **37.1** | **32.5** |
| The same, and quartered when they have misled (chosen) | 14.2 | 23.1 | 28.2 | 23.0 |

[coldest-first-trial.patch](coldest-first-trial.patch) applies to c93e8365, and has each row behind a switch in the environment. `T_NORESCAN=1` is the design that lost.

## On real processes
fa98b1fa and f7eda62c in turn, with TLS, on a quiet machine of 32 EPYC cores. No run was void. **The later commit also keeps the link fuller, and has a shorter last scan**, so the tables above and below show what the order gains by itself.

| crowd, three runs | fault p50 ms | p99 | slowest | late s | blackout ms | postcopy s | total s | passes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fa98b1fa | 38, 33, 35 | 49, 52, 64 | 92, 169, 128 | 1.27, 1.06, 1.10 | 16, 12, 14 | 1.17, 1.14, 1.16 | 17.0, 15.4, 15.4 | 4 |
| coldest first | 16, 16, 17 | 30, 26, 30 | 63, 66, 60 | 0.50, 0.50, 0.51 | 12 | 0.53, 0.52, 0.53 | 13.2, 13.2, 13.0 | 16, 16, 15 |
| ratio of medians | 0.47 | **0.58** | 0.49 | 0.46 | | 0.46 | 0.86 | |

| 768 GiB, one run each: before; after | p50 ms | p99 ms | its ratio | late s | total s | the agent's memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| crowd-mild-skew | 37.5; 17.1 | 44.5; 33.5 | **0.75** | 1.23; 0.52 | 50.0; 46.4 | 3,506; 3,499 |
| crowd-wide-records | 32.9; 25.4 | 38.3; 31.5 | **0.82** | 1.24; 1.01 | 47.2; 48.7 | 3,507; 3,481 |
| crowd-steep-skew | 33.0; 18.4 | 39.7; 23.6 | 0.59 | 2.11; 1.05 | 52.6; 53.9 | 3,509; 3,483 |

**crowd misses a p99 of half, and two of the three large crowds miss 0.65.** In crowd and crowd-mild-skew, what is left has more than halved, and the typical fault with it. But their p99 lies 10 to 16 ms above the typical fault, where the simulator has under 5.
That tail was not traced here. [Earlier](short-passes-at-full-size.md#crowd) it was vCPUs that waited for a core. crowd-wide-records still leaves 0.78 s, since its hot set moves every 4 s.

SQLite's uniform-2m ran beside them. The first of fa98b1fa's three runs gave no figures within 40 s.

| | normal, thousand transactions a second | in precopy | work lost, s | total s |
| --- | --- | --- | --- | --- |
| fa98b1fa | 1,517, 1,553 | 880, 854 | 1.7, 1.9 | 4.6, 4.5 |
| f7eda62c | 1,747, 1,947, 1,923 | 786, 896, 923 | **2.6, 2.5, 2.4** | 4.3, 4.4, 4.3 |

It does about as much during the move, but loses more, since it ran a fifth faster before the move. **That difference is unexplained.** In one traced run, writes were counted only in the last 0.2 s of precopy, where the old rule applied too.

## Crowds of 768 GiB
They are in `lab/scenarios/untuned`. The simulator's link is always full, so these figures show the order alone. Each cell has the figure before, and after.

| | the hot set moves every | p99 ms | late s | total s | sent GB | passes |
| --- | --- | --- | --- | --- | --- | --- |
| crowd, of 16 GiB | never | 31.5; 14.2 | 0.74; 0.35 | **12.5; 13.4** | 38.7; 41.7 | 4; 21 |
| crowd-mild-skew | 6 s | 29.4; 19.2 | 0.81; 0.53 | 45.4; 43.6 | 71.9; 68.5 | 14; 23 |
| crowd-wide-records | 4 s | 38.6; 23.1 | 1.03; 0.62 | 42.2; 43.0 | 63.0; 66.5 | 9; 17 |
| crowd-steep-skew | 2.5 s | 30.4; 16.3 | 0.79; 0.45 | 44.4; 44.5 | 68.7; 71.3 | 13; 26 |

**There are more passes, since each takes only the colder part of the backlog.** The pause is the same in all four.

## Other guests
In the simulator, at 16 GiB and with 300 vCPUs. The link carries 381,000 records of 8 KiB a second.

| writes a second, and their skew | p99 ms | total s |
| --- | --- | --- |
| 900,000, 0.6 | 96.5; 74.9 | 15.6; 14.0 |
| 495,000, 0.3 | 58.7; 51.5 | 13.1; 13.4 |
| 360,000, uniform | 18.9; 13.1 | **12.9; 14.1** |
| 420,000, uniform | 39.8; 39.8 | 13.9; 13.6 |
| 630,000, uniform | 104.9; 87.3 | **12.1; 15.1** |
| 555,000, 0.7, moving every second | **37.7; 38.7** | 13.7; 13.5 |
| 750,000, 0.8, moving every 300 ms | 71.3; 71.3 | 14.0; 14.2 |
| 70,000 of 64 KiB, 0.7 | 31.5; 15.7 | 12.2; 12.8 |
| big-database in 12 GiB, at 1.7 times its load | 5.5; 2.0, with 39 faults for 2,857 | 8.6; 7.0 |
| at twice its load | 11.0; 7.3 | 9.5; 7.8 |

No order helps a uniform guest. Two of those gain only by going on for longer. Scenarios without a log, or with a fixed number of passes, take the same path as before.
small-updates, logged-database-2m, big-database and outrun differ by no more than between seeds.

## Counts that mislead
A stale count is worse than none. The order of addresses sends a block at most once in a long pass, which is a filter too. With stale counts, short passes send each newly hot block several times, while the blocks that have cooled wait.
A model on paper compared ways to age them, by the GB left after 14 to 20 s:

| | a hot set that stands | moves every 6 s | every 2 s | steep, every 0.5 s |
| --- | --- | --- | --- | --- |
| The order of addresses | 2.01 | 2.12 | 2.38 | 3.21 |
| Halved only as the ceiling rises | 0.83 | 2.09 | 2.73 | 3.57 |
| Also dropped when the mean count of what was just written falls by 40% | 0.82 | 1.48 | 2.71 | 3.48 |
| Also quartered when the blocks held back are quieter than those sent (chosen) | 0.82 | 1.49 | 2.26 | 3.14 |

In an idealised model, a half-life of 1 s left 1.14 GB of the set that stands, where 4 s left 0.81, and 4 s lost to the order of addresses on sets that move fast. Sending the block that has been quiet longest left 2.2 GB for 2.4.
A table of each state's chance of being written, learnt as the move goes, did no better than the chosen test. No time constant would also suit both 16 and 768 GiB.

That test first ignored the noise in the share of the cold blocks that were written. In a small VM it then fired by chance, and postcopy took 0.55 s.

## When it ends
The old rule asks for a quarter less within an eighth of the first pass's work. Short passes cannot show that: with it alone, crowd ended after 9.1 s with a p99 of 46 ms.

| rule | without it |
| --- | --- |
| Each byte off the backlog gives the trial six back | The 46 ms above |
| Only until later passes have taken as much work as the first | crowd takes 14.4 s for 12.8 ms, and on a busy machine took 18 s |
| Until then, a trial sends the backlog at least once | A move of the hot set ends precopy at its worst moment. It came from runs of the trial's switches, and was not timed by itself |
| A trial sends it at most four times | With ballast, an eighth of the first pass's work is 17 GB. crowd-mild-skew took 51 s for 16.8 ms |

Going on for a pass whose backlog is below the trial's mean gained under 3% on the crowds whose hot sets move, and was dropped.

## Holding back where the link keeps up
At first the ceiling rose only when a pass took under 40% of the backlog. **That cost full-size-rows its pause:** seven real runs of seven ended in a storm of 8,500 faults or more, where fa98b1fa mostly has none.
Passes there settle at w / (1 − r), for a wait w for the log and a load r. Holding a block back takes little off r, and adds the whole block to the pause. It pays only if the block's chance of being written in a pass is over (w / pass) / 0.6.
The ceiling now rises until that holds. One real run then had no faults, a pause of 33 ms, and 3% of its backlog hot. In the simulator full-size has a p99 of 4.7 ms, where it had 5.5 before counts and 6.3 without this rule.

## What it costs
- **Traps.** crowd has 11.1 million for 5.7. At 2 µs each that is 11 s of vCPU time more, for over 100 s less of stall. A round lasts until half as many blocks have been taken as the one before found, which bounds them.
- **Who pays.** Only a guest whose probes change at nine tenths of the link's rate is counted from the first pass. SQLite under KVM shows 0.5 GB/s, a sixth of 25 Gbit, and big-database 2.0. Counting from half of the link took 3% off big-database's total, which is not worth its traps.
- **Memory.** 48 bytes for each chunk, in windows of 128 MiB that are allocated when first written. The two bitmaps that it replaces always took 48 MiB at 768 GiB. So a source's heap there falls from 235 to 185 MiB, and can rise to 329 if a guest writes in every window. Fingerprints take 3 GiB beside that.
  Three bits for a count would save a sixth, and gave 16.2 ms for 14.6.

## The dry run
On paper a block is hot if it was written in both of two spans, each half as long as the second pass. That can be read from the sample's curve. It foretells 0.63 s of postcopy for crowd, where the simulator has 0.37 and the order of addresses 0.76.
A sample cannot tell whether the hot set will stand, and crowds whose sets move have 0.6 to 0.8 s. Subtracting the curve's tangent came closer for crowd, but promised gains to uniform guests. **The forecast was not compared with real moves of such a guest.**

## What stands in the way of less
- Knowing each block's rate would leave 0.69 GB of crowd after 14 to 20 s on paper, for 0.82. Most of what is left at 13 s is the first pass's backlog, which drains only by what the guest leaves of the link.
- A hot set that moves wholly has to be learnt anew, and its old blocks sent. Knowing each rate at once would leave 0.8 to 1.1 GB there, for 1.5 to 2.2.

## Wrong guesses
- That the ceiling must also fall. Counts rise past it by themselves, and lowering it only made passes shorter and more.
- That rounds twice as frequent, or passes of a quarter of the backlog, would matter. Neither gained over 11% on any of three crowds, and the second took up to 40% more passes.
- That the simulator's probes were true. Each stood for a whole block, so a guest of small updates seemed to outrun the link.
- That a pass may count all that its rounds have found when it asks whether little is left. A small VM's passes then ended at once, and its postcopy was foretold as a tenth of what it took. A system test found that.
