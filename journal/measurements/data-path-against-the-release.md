# The faster data path against b1b81e6d

b1b81e6d and 7f5b24f5 ran in turn, three times each, on 32 EPYC cores that ran nothing else, with TLS: `./dev bench FILE --brief`. Every run was right in every byte. A star marks a void run, and none was left out.
7f5b24f5 has [the port](../decisions/porting-the-data-path.md), the mends of its regressions, and all the cures of b1b81e6d's bugs, the audit among them. So this does not say what each gains by itself.

| | | fault p99, ms | slowest, ms | faults | late, s | blackout, ms | total, s | source's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm | b1b81e6d | 26.5, 27.7, 37.5 | 31, 40, 42 | 5,529, 5,016, 5,789 | 0.22, 0.20, 0.24 | 17, 14, 17 | 5.3, 5.0, 5.3 | 4.6, 4.1, 4.6 |
| | 7f5b24f5 | 7.9, 6.9, 6.8 | 11, 9.7, 9.4 | 6,252, 6,230, 6,304 | 0.08, 0.06, 0.06 | 8.5, 9.1, 10 | 4.9, 4.9, 4.9 | 3.8, 3.8, 3.8 |
| small-page-storm | b1b81e6d | 22.9, 18.8, 22.6 | 36, 28, 60 | 28,116, 23,719, 28,121 | 1.9, 1.5, 2.0 | 106, 101, 7.9 | 5.6, 4.9, 5.5 | 4.0, 4.1, 4.4 |
| | 7f5b24f5 | 5.0, 4.8, 5.2 | 7.8, 7.6, 8.4 | 19,435, 19,508, 19,448 | 0, 0, 0.004 | 13, 5.2, 92 | 4.6, 4.4, 4.3 | 2.8, 2.9, 2.9 |
| full-size | b1b81e6d | 30.6, 38.0, 42.0 | 40, 41, 48 | 6,309, 8,159, 6,163 | 0.90, 2.5, 3.9 | 29, 35, 30 | 107, 113, 106 | 6.7, 6.7, 6.8 |
| | 7f5b24f5 | 7.6, 10.9\*, 8.3 | 10, 19\*, 12 | 1,459, 5,685\*, 414 | 0.07, 0.29\*, 0.08 | 43, 35\*, 41 | 35, 46\*, 34 | 8.4, 8.1\*, 8.5 |
| busy-2m | b1b81e6d | 3.5, 3.5, 3.4\* | 5.8, 6.9, 6.7\* | 1,770, 1,816, 1,628\* | 0 | 3.4, 7.5, 3.6\* | 12.7, 13.1, 13.5\* | 4.9, 4.7, 4.9\* |
| | 7f5b24f5 | 3.9, 3.9, 3.4 | 9.2, 11, 5.4 | 1,612, 1,648, 1,764 | 0 | 2.9, 3.9, 3.7 | 12.6, 12.7, 12.9 | 4.0, 4.3, 4.2 |
| untuned/parallel-scan | b1b81e6d | 4.2, 3.2, 3.6 | 6.4, 6.1, 5.4 | 14,041, 4,512, 10,398 | 0.23, 0.05, 0.17 | 3.1, 31, 3.2 | 4.7, 4.3, 4.4 | 3.9, 3.6, 3.8 |
| | 7f5b24f5 | 3.0, 3.5, 4.0 | 4.6, 7.5, 11 | 6,105, 9,140, 21,089 | 0.06, 0.10, 0.28 | 3.0, 2.9, 5.6 | 4.3, 4.3, 4.7 | 3.1, 3.2, 3.8 |

**Gains.** thin-storm's p99 is 0.18 to 0.30 of the release's, pair by pair. full-size moves three times as fast, and its queries are late for a tenth as long, or less. The 5 s of late queries that the port first had are gone.

**Costs.**
- full-size's blackout is 11 to 15 ms longer in the two valid pairs, and its source uses 8.4 cores where it used 6.7.
- busy-2m's p99 was 0.3 to 0.4 ms worse in two pairs of three, and its slowest fault 3 to 4 ms worse. We did not trace that.
- The most bulk ahead of a fault was 1,867 KiB in one run of busy-2m and 2,359 in one of parallel-scan, against at most 744 with the release. The emulator was over 6 ms late once in each, as it was in one of the release's.

**Still missed.** 5 ms is missed on thin-storm and full-size in every run, and on small-page-storm in one of three. Every fault still takes turns at the source's lock. The blackout of about 100 ms on small pages still comes, in both commits.
On 32 Xeon cores, one run of thin-storm had 4.2 ms.
