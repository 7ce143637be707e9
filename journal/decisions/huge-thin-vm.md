# A thin VM of 768 GiB

> **Partly replaced.** Clean memory is now told [in ranges](ranges.md).

**Problem.** With the dirty log, a VM of 768 GiB that had touched only 8 GiB still had a blackout of 169 ms, and faults
of 156 ms. Little was dirty. But after the pause the source has to tell the destination which memory is clean, in
`CleanBitmap` frames. There were 6,144 of them, and both the handover and the faults waited for them.

**Options.** Make those bitmaps cheaper, or stop waiting for them.

**Choice.** Both. A bitmap covers 1 GiB, and a VM that has only small pages waits for none of them.

All figures are from `./dev bench database --thin` on a busy machine, with a load of 35 to 150 on 32 cores. They show
causes, and are no benchmark. The first three rows had 4 vCPUs and a profiler, and the rest 12 vCPUs. The *last scan* is
the one that reads the log of the paused VM, and *bulk* is background transfer.

| step | runs | blackout, ms | postcopy, s | fault p99, ms |
| --- | --- | --- | --- | --- |
| The log, as it first was | 1 | 169 | 0.40 | 156 |
| The last scan and its bitmaps cover 1 GiB, not 128 MiB; tighter loops | 1 | 136 | 0.19 | 39 |
| The handover does not wait for the last scan | 1 | 34 | 0.28 | 54 |
| Faults are served before the bitmaps; sparse chunks go in batches | 3 | 22 to 81 | 0.21 to 0.57 | 36 to 134 |
| A faulted page is sent again even if it is in flight as bulk; holes are not mapped | 3 | 27 to 67 | 0.18 to 0.47 | 23 to 59 |
| The bitmaps go as bulk | 4 | 25 to 47 | 0.15 to 0.29 | 9 to 14 |

In the last four runs a whole move took 8 to 20 s, and each host held 8.2 GiB.

## How we knew
A VM of that size with only 128 MiB of rows had a postcopy of 0.47 s, so the cost was in the size. A profile showed no
one culprit: each bitmap cost a scan, several wake-ups, and several turns at each host's lock. It also showed trivial
functions called for each chunk, since position-independent code inlines nothing that is exported, and a
`std::ranges::copy` that went byte by byte.

We guessed that larger bitmaps would do. They did not: bulk then competed with the scan for the lock. Waiting for the
bitmaps is right for huge pages, where a fault on a clean page costs hashing 2 MiB or 1 GiB. On small pages it costs one
round trip, which is less than the wait.

We then guessed that faults waited behind the bitmaps at the source, but putting faults first changed nothing. A trace
of each slow fault showed its page already in flight as bulk. The destination allocates and maps small pages one by one,
more slowly than the link brings them, and bulk's window grows with the round trip: about 90 frames and 60 ms were
queued. A small page that a vCPU waits for is now sent again at once. The next trace had faults behind 16 to 36 bitmaps
on their own urgent connection, which is why bitmaps go as bulk.

## What is left
- The guest feels more than the blackout. Its slowest transaction took 113 to 169 ms. In one trace it began 25 ms before
  QEMU's `STOP`, and ended up to 50 ms after `RESUME`. We suppose that the first is QEMU's sync of the log, and the
  second a chain of faults on pages whose bitmap has not arrived yet.
- The fault p99 is over 5 ms on this busy machine.
- The last scan still visits every chunk, which took the source 60 to 90 ms. A VM of that size on huge pages would wait
  for that in its blackout. We have no machine to try it on.
