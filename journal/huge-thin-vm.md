# A thin VM of 768 GiB

**Problem.** With the dirty log, a VM of 768 GiB that held 8 GiB still had a blackout of 169 ms, and faults of
156 ms. Little was dirty, but the news that the rest is clean was sent in 6,144 frames, and both the
handover and the faults waited for them. **Options:** make that news cheaper, or stop waiting for it.
**Choice:** both. A frame covers 1 GiB, and a VM that has only small pages waits for none of them.

All figures are from `./dev bench database --thin` on a busy machine, with a load of 35 to 150 on 32
cores. They show causes, and no more. The first three rows had 4 vCPUs and a profiler, and the rest 12 vCPUs.

| step | runs | blackout, ms | postcopy, s | fault p99, ms |
| --- | --- | --- | --- | --- |
| The log, as it first was | 1 | 169 | 0.40 | 156 |
| The last scan and its frames cover 1 GiB, not 128 MiB; tighter loops | 1 | 136 | 0.19 | 39 |
| The handover does not wait for the last scan | 1 | 34 | 0.28 | 54 |
| Faults are taken before the news; sparse chunks go in batches | 3 | 22 to 81 | 0.21 to 0.57 | 36 to 134 |
| A fault overtakes bulk that has its page; holes are not placed | 3 | 27 to 67 | 0.18 to 0.47 | 23 to 59 |
| The news goes as bulk | 4 | 25 to 47 | 0.15 to 0.29 | 9 to 14 |

In the last four runs a whole move took 8 to 20 s, and each host held 8.2 GiB.

## How we knew
A VM of that size with only 128 MiB of rows had a postcopy of 0.47 s, so the cost was in the size. A profile
showed no one culprit: each frame cost a scan, several wake-ups, and several turns at each host's lock.
It also showed trivial functions called for each chunk, since position-independent code inlines nothing
that is exported, and a `std::ranges::copy` that went byte by byte.

We guessed that larger frames would do. They did not: bulk then competed with the scan for the lock.
Waiting for the news is right for huge pages, where a fault on a clean page costs a comparison of 2 MiB or
1 GiB. On small pages it costs one round trip, which is less than the wait.

We then guessed that faults waited behind the news at the source, and putting them first changed nothing.
A trace of each slow fault showed its page already in flight as bulk. The destination allocates and maps small
pages one by one, more slowly than the link brings them, and the window of bulk grows with the round
trip: about 90 frames and 60 ms were queued. A small page is now sent again at once. The next trace had
faults behind 16 to 36 frames of news on their urgent lane, which is why those go as bulk.

## What is left
- The guest feels more than the blackout. Its slowest transaction took 113 to 169 ms. In one trace it
  began 25 ms before QEMU's `STOP`, and ended up to 50 ms after `RESUME`. We suppose that the first is QEMU's
  sync of the log, and the second a chain of faults on pages that no news has reached yet.
- The fault p99 is over 5 ms on this busy machine.
- The last scan still visits every chunk, which took the source 60 to 90 ms. A VM of that size on huge pages
  would wait for that in its blackout. We have no machine to try it on.
