# A pool of threads for comparing

**Problem.** To find the blocks that have changed, the source hashes them and compares the hashes with
[those of what it sent](fingerprints.md). Each TCP connection (*lane*) did that on its own thread. So a migration had
fourteen lanes chiefly to hash on fourteen cores, eight migrations had 112, and a special rule made background transfer
(*bulk*) give up its lanes to faults.

**Options.** Hand every batch of blocks to a pool of threads and get buffers back, or let a pool only remove the
unchanged blocks from a batch.

**Choice.** The second, with one pool for the host. Its threads read memory and fingerprints and write neither, so a
batch can be taken back from them at any time, and no buffer changes hands. A lane then copies, fingerprints and
encrypts only what has changed, from up to 32 chunks at a time.

The pool is used while at least half of what is compared turns out unchanged. Otherwise lanes compare for themselves, as
before: comparing is then a small part of their work, and a lone fault or a first pass pays for no hand-off. We expected
that sending only the changed parts of a block would need buffers in the pool, which it did not have.

All figures are from a 32-core EPYC on which others were building and testing, so they are rough.

## The variants
The slowest fault of light-storm-2m in ms, at 2 GiB unless it says otherwise.

| variant | the pool | no pool, in runs that alternated with it |
| --- | --- | --- |
| One chunk to a job, at 8 GiB | 26.5, 43.8 | 21.3, 25.1 |
| The same, and every lane works, at 8 GiB | 48.2, 55.2 | the same runs |
| **Four chunks to a job**; no bulk while a fault has work for the pool; no spare lane is woken for less than a batch | 9.8, 12.5, 13.6 | 54.9, 24.0, 29.7 |

The three changes of the last row were not measured apart, and its first run had under 100 faults. Sending mostly
changed memory through the pool too was built, but ran only under a load average of 140, and we have no figure for it.

## Before and after
One run each, in turn. Faults are p50, p99 and slowest, in ms. A pair is before and after.

| scenario | load average | faults before | after | stall s | postcopy s |
| --- | --- | --- | --- | --- | --- |
| light-storm-2m | 103, 82 | 11.8, 21.0, 21.7 | 5.0, 10.4, 11.7 | 2.9, 1.1 | 0.26, 0.13 |
| light-1g | 60, 57 | 36.3, 94.9, 94.9 | 35.0, 55.8, 55.8 | 0.8, 0.4 | 0.23, 0.16 |
| database-2m | 69, 57 | 4.4, 22.7, 204.7 | 2.6, 8.6, 53.9 | 34.1, 20.4 | 1.32, 0.93 |
| busy-2m | 41, 33 | 1.60, 3.15, 5.4 | 1.58, 3.38, 17.4 | 2.7, 2.6 | 5.25, 5.14 |
| logged-database-2m | 26, 70 | 1.8, 24.1, 24.1 | 1.1, 7.2, 16.0 | 0.1, 0.6 | 0.60, 0.60 |
| lone-fault-2m | 107, 131 | 1.58, 21.7, 54.4 | 1.57, 44.5, 122.4 | 4.5, 4.4 | 7.61, 5.94 |
| storm-2m | 160, 172 | 91, 235, 252 | 71, 208, 220 | 201, 96 | 4.70, 3.50 |

The last three missed their limits both before and after, and say little under such a load. The last two have no
precopy, so nothing is compared and they never reach the pool.

## Spare lanes stay
Most lanes stay idle until the link needs them. We meant to be rid of that rule too, and let every lane work. That is
the commit "Let every lane work, and keep none spare", which is 50 lines shorter, and the next commit reverts it. Two
runs each, at 4 GiB:

| | busy-2m: the source's cores | p99, ms | lone-fault-1g: slowest, ms |
| --- | --- | --- | --- |
| **8 urgent and 6 bulk lanes, three at work and the rest spare** | 2.2, 2.4 | 2.6, 3.5 | 349.8, 345.2 |
| 8 and 6, all at work | 2.8, 2.6 | 4.0, 3.5 | 412.4, 345.2 |
| 6 and 4, all at work | | | 346.5, 360.0 |
| 4 and 4, all at work | 2.4, 2.2 | 4.1, 3.8 | 408.0, 404.0 |

All fourteen cost up to 0.6 cores more. Four and four cost nothing, but never filled the link for a page of 1 GiB. The
runs over 400 ms were also those in which the link itself was held up, so this is weak evidence, though it agrees with
[what we saw before](threads-and-polling.md#which-lanes-work). Lanes are still needed to encrypt, and having fewer of
them needs a trial on a quiet machine. The rule that bulk yields its lanes has gone.

## What the simulator found
At 768 GiB a vCPU waited 17.1 ms where 15.7 would do. A frame that only says "these blocks are unchanged" has no
payload, and the pool made such frames faster than the destination read them. Pacing counts bytes, so it did not hold
them back, and the fault's page was queued behind them. A lane may now have at most 256 of them unacknowledged.

## Long loops under the lock
Faults need the lock of the source's core, so no work under it may grow with the size of the VM.

| was | now |
| --- | --- |
| Looking for clean blocks could read the bitmaps of the whole VM | One call reads those of 1 GiB |
| Each of a batch's 32 pieces could skip over 1 GiB of clean chunks | The batch ends once it has skipped 1 GiB |
| With `--verify`, the pause moved the bitmaps of the whole VM | The scan of the paused VM does so as it goes |
| A source's tables, 48 MiB at 768 GiB, were freed under the lock | It leaves the link under the lock, and is freed outside it |

In two runs of the simulator at 768 GiB, no call of the core by a lane or a task took over 250 µs in both. The pool's
own calls are not timed.

## Wrong guesses
- That comparing was limited by memory bandwidth, at 31 GB/s. The pool got through light-1g's 8 GiB in 0.16 s, which is
  over 50 GB/s. We now suspect the lock, and a system call for each chunk, but did not trace it.
- That a job should be as small as a lane's batch, so that one fault's work spreads over many threads. That was slower
  than having no pool.
