# The order inside a storm

**Problem.** When 300 vCPUs fault at once (a *storm*), the link needs up to 200 ms for their pages whatever we do. The
order in which we send them decides only who waits longest, and so the total stall.

**Options.** Oldest page first; the page with most waiting vCPUs first; a deadline that weighs both; or a part of each
page in turn.

**Choice.** The deadline (`due` below). It did not win outright, but it counts waiters and no page can starve under it.

## The options (`order`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

- `fifo`: whole pages, oldest first.
- `waiters`: whole pages, the one with most waiters first. Age only breaks ties.
- `due`: whole pages, the one due first. A page is due 32 of its wire times after it was asked for, divided by its
  waiters. So waiters count, and every page reaches the front in the end.
- `turns`: all pages at once, a chunk each in turn.

Two runs of skewed-storm each. Seeds were fresh, so the number of faults differs, and the mean, which is stall over
faults, compares better than the stall does. The link was 97.2 to 99.1% busy.

| order | p50 ms | p99 ms | slowest ms | stall s | faults | mean ms |
| --- | --- | --- | --- | --- | --- | --- |
| **due** | 9.30, 7.26 | 106.26, 105.06 | 114.90, 113.70 | 39.1, 36.1 | 1632, 1620 | 24.0, 22.3 |
| waiters | 10.13, 11.64 | 97.84, 97.90 | 102.22, 104.82 | 35.7, 34.7 | 1498, 1435 | 23.8, 24.2 |
| fifo | 24.25, 25.22 | 98.54, 93.25 | 108.45, 102.51 | 51.3, 47.7 | 1740, 1544 | 29.5, 30.9 |
| turns | 48.09, 43.47 | 111.51, 108.81 | 112.58, 109.81 | 75.1, 67.9 | 1585, 1546 | 47.4, 43.9 |

## Why `due`
Two things are clear: finish a page before starting the next, which `turns` does not, and count waiters, which `fifo`
does not.

`waiters` beat `due` in both runs on p99 (by 7 to 8%), the slowest fault and total stall. It also had 8 to 11% fewer
faults to serve, its mean was no better, and its median was worse. Two runs cannot separate the order from the seed. We
keep `due` because under `waiters` nothing bounds the wait of a page with one waiter while busier pages keep coming.
These bursts end, so they do not test that.

## What did not hold
One might expect that giving older pages priority (ageing) would shorten the tail here. Both `waiters` and `fifo` had a
lower p99 than `due`. Ageing is insurance against a storm that lasts, and gains nothing in a burst.
