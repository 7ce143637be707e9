# What all the cures cost together

**Problem.** Each [bug's page](../bugs/README.md) says what its own cure cost, mostly by reading. Their sum had to be measured.

**Method.** 95c73a8, before any cure, and 3b8e4ad ran in turn, three times each, on 32 cores that ran nothing else. All runs are given, in their order. A star marks one that the benchmark called void, since the machine's host held it up.

| scenario | | 95c73a8 | 3b8e4ad |
| --- | --- | --- | --- |
| busy-2m | p99, ms | 4.15\*, 3.42, 3.37 | 3.30, 3.46, 3.09 |
| | blackout, ms | 2.7\*, 2.9, 3.3 | 3.6, 3.2, 4.4 |
| | total, s | 13.3\*, 13.0, 13.0 | 12.5, 12.7, 12.4 |
| | link busy in postcopy, % | 93.2\*, 94.7, 93.7 | 94.9, 94.0, 95.6 |
| | most bulk ahead, KiB | 1,316\*, 415, 837 | 978, 456, 467 |
| small-updates | p99, ms | 4.32, 4.08, 5.09 | 3.99\*, 9.36, 3.81 |
| | blackout, ms | 41, 41, 41 | 14\*, 11, 11 |
| | stall, s | 2.5, 1.2, 3.1 | 8.4\*, 8.9, 9.9 |
| | late, s (must: 0.25) | 0.28, 0.11, 0.22 | 0.26\*, 0.22, 0.26 |
| | total, s | 11.5, 10.8, 10.2 | 9.7\*, 11.2, 10.2 |
| full-size-busy | p99, ms | 3.57, 4.04, 3.28 | 3.94, 3.63\*, 3.43\* |
| | blackout, ms | 21, 18, 17 | 16, 22\*, 19\* |
| | total, s | 90, 72, 76 | 76, 79\*, 77\* |
| | most bulk ahead, KiB | 540, 454, 450 | 381, 449\*, 547\* |

**Result.** busy-2m's blackout is about 0.7 ms longer, and full-size-busy shows no change.

**small-updates is worse.** Its last pass takes about as long as the longest pause that is allowed, so it ends in one of two ways: a pause of 40 to 50 ms and few faults, or one of 12 ms and a fifth of a second of postcopy.
95c73a8 took the first in all three runs, and 3b8e4ad the second. In three more runs each, ab253c7 took the second twice, and 4aec9e8 every time, with 0.26 to 0.36 s late. So the cause lies between 95c73a8 and ab253c7, at least in part. It was not traced.

## The missed promises
The same method, with 8ef37a1. No run was void. The cures have neither helped nor harmed here.

| scenario | | 95c73a8 | 8ef37a1 |
| --- | --- | --- | --- |
| full-size | p99, ms (must: 5) | 80, 105, 97 | 103, 102, 106 |
| | blackout, ms | 40, 36, 26 | 25, 37, 33 |
| | total, s | 99, 97, 92 | 103, 98, 91 |
| database-2m | p99, ms | 8.9, 7.2, 7.7 | 10.2, 6.4, 7.1 |
| | most bulk ahead, KiB (must: 512) | 400, 530, 525 | 1,106, 421, 410 |
| lone-fault-2m | most bulk ahead, KiB | 742, 617, 529 | 779, 590, 727 |
| slow-link | most bulk ahead, KiB | 1,851, 2,277, 533 | 2,101, 735, 2,270 |

The p99 of bulk ahead was 365 KiB at most in all 24 runs.

## The last commit
The same method, with 0ca811a1. One run was void, since the link's emulator was 298 µs late at p99.

| scenario | | 95c73a8 | 0ca811a1 |
| --- | --- | --- | --- |
| busy-2m | p99, ms | 3.47, 3.16, 3.43 | 3.36, 3.19, 3.16 |
| | blackout, ms | 4.1, 3.2, 2.8 | 3.0, 3.8, 3.3 |
| | total, s | 13.0, 12.8, 12.8 | 12.8, 12.3, 12.5 |
| | link busy in postcopy, % | 93.9, 94.1, 93.5 | 95.3, 95.0, 95.4 |
| | most bulk ahead, KiB | 682, 724, 484 | 418, 427, 527 |
| small-updates | p99, ms (must: 5) | 4.58, 4.14, 5.03 | 4.05, 3.70, 4.43 |
| | blackout, ms | 42, 41, 41 | 8.7, 42, 41 |
| | stall, s | 1.0, 1.7, 1.2 | 9.1, 3.6, 3.1 |
| | late, s (must: 0.25) | 0.138, 0.099, 0.108 | 0.196, 0.139, 0.154 |
| | total, s | 10.2, 9.5, 9.6 | 9.7, 10.9, 10.7 |
| full-size-busy | p99, ms | 3.36, 3.34, 4.07 | 3.48\*, 3.26, 3.40 |
| | blackout, ms | 20, 18, 15 | 20\*, 18, 16 |
| | total, s | 72, 72, 74 | 73\*, 74, 77 |
| | most bulk ahead, KiB | 463, 459, 427 | 417\*, 589, 404 |

**Result.** busy-2m is no worse: its longer blackout did not show again, and its link is about one point busier. full-size-busy shows no clear change.

**small-updates is still worse.** In the median its stall is 3.6 s against 1.2, it is late by 0.15 s against 0.11, and it takes 10.7 s against 9.6. It ended with the short pause once in three runs, and stalled longer in the other two as well. The cause was not traced.

0ca811a1 missed no must in its eight runs that count. 95c73a8 missed one, with a p99 of 5.03 ms. Three runs each cannot show a small change.
