# Workloads that nothing was tuned for

All tuning had been done on the 19 scenarios. So we wrote 32 others: small pages, other rates and
delays, many VMs, other records, and other failures. All were right in every byte. Some had stalls
of 10 to 140 ms, and we traced their slowest faults from the trap to the placing. The six that showed
something are in [lab/trials](../lab/trials/README.md).

Figures are of single runs on a quiet 32-core EPYC VM, with TLS and whole pages, some with tracing on.

| trial | what the trace showed | the change | before | after |
| --- | --- | --- | --- | --- |
| small-page-flat-out | Bulk held the source's lock for up to 1 ms at a time, passing over read-ahead that had all been sent | A call passes over eight stretches at most, and skips through each | p99 4.8, 5.9 ms; 74, 78% busy | 1.45 ms; 95% |
| tiny-records | The same, in the last tenth of postcopy | | slowest 19 to 34 ms (four runs) | 9.6 ms |
| small-page-database | A lane placed the tens of thousands of pages of each Keep, and what it carried waited | That is a chore. Sealing goes by the word | slowest 124, 143 ms; stall 6.2, 9.2 s | 29, 42 ms; 2.6, 3.7 s |
| stuck-urgent | A fault tried all eight urgent lanes, three at a time and a timeout each | Bulk lanes take over once they have overtaken two | slowest 11.6, 13.1 ms | 8.6 ms |
| eight-at-once | Lanes read late while other VMs' memory was zeroed | 2 MiB pages too are [zeroed by a touch](zeroing-gigantic-pages.md#the-other-half) | slowest 16 to 57 ms (three runs) | 6.9, 11.9 ms |
| database-2m | One lane read nothing for 27 ms, and threads of ordinary priority held the lock. A lane that is 10 ms behind counted as flooded, and lost its priority | Settling blocks excuses a lane | slowest 27.7 ms | 8.7 to 10.8 ms (five runs) |
| small-page-storm | All fourteen lanes asked for each of 300 pages | In a storm, one lane of each channel asks | p99 8.6, 10.1 ms | 7.8, 9.6 ms |

## The last pass of precopy
Passes went on until one had failed to shrink, so the last was always wasted. On huge pages it can be
foreseen: a pass compared as much as the one before, and the link was idle for over a quarter of it.

| | passes, s | total s | stall s |
| --- | --- | --- | --- |
| database-2m before | 6.26, 2.35, 1.29, 1.16 | 13.1 | 45.8 |
| after, on a host that was quieter | 5.78, 2.10, 1.04 | 10.8 | 45.1 |
| tiny-records before | 2.16, 0.36, 0.28, 0.28 | 3.7 | 7.2 |
| after | 2.18, 0.36, 0.26 | 3.3 | 6.9 |

## What is left
- **A storm on 4 KiB pages has a p99 of 8 to 10 ms.** The source now has all 300 pages out within 3 ms, but
  the destination takes some 20 µs for each. On a faster machine, eight lanes (p99 6 to 7 ms) were not twice
  as quick as one (11 to 12 ms). We guess at the one userfaultfd: lending has several, and takes 4 ms.
- **A bulk lane can fall 25 ms behind** on scattered small pages. Its late acknowledgements lengthen
  the timeout of all lanes, so what it holds is rescued late.
- A VM that rewrites all of its memory is sent twice before that is noticed: 5.2 s of precopy for 6 GiB.
- At 40 Gbit the link was 87 and 92% busy. Eight VMs at once had it 83 to 95% busy.
- After a bit flips on every lane, the next faults take 8 to 13 ms, while the lanes connect again.

## Wrong guesses
- That the stall of tiny-records was the pacer taking small frames for a slow link. Its rate never fell under 95%.
- That the copies of requests were what made the storm slow. Dropping them only moved the queue to the destination.
- That the source had come to need more CPU than the baseline's, since it uses 4.3 cores against 2.8. In a
  profile of busy-2m their lanes took 52 and 49 s. The baseline takes longer over the same work.
