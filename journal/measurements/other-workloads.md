# Workloads that nothing was tuned for

**Problem.** All tuning had been done on the 19 benchmark scenarios, so it might suit only them.

**Method.** We wrote 32 others, with small pages, other rates and delays, many VMs, other record sizes, and other
failures. All were right in every byte. Some had stalls of 10 to 140 ms, and we traced their slowest faults from the
trap until the page was mapped.

**Result.** The changes in the table below, and precopy now ends one pass sooner on huge pages. The six workloads that
showed something are kept in [lab/trials](../../lab/trials/README.md).

Figures are of single runs on a quiet 32-core EPYC VM, with TLS and without page lending, some with tracing on. A *lane*
is one TCP connection, with a thread at each end.

| trial | what the trace showed | the change | before | after |
| --- | --- | --- | --- | --- |
| small-page-flat-out | Bulk held the source's lock for up to 1 ms at a time, while it walked through read-ahead ranges that had all been sent already | One call looks at eight ranges at most, and skips quickly through each | p99 4.8, 5.9 ms; 74, 78% busy | 1.45 ms; 95% |
| tiny-records | The same, in the last tenth of postcopy | | slowest 19 to 34 ms (four runs) | 9.6 ms |
| small-page-database | One `CleanBitmap` frame declares tens of thousands of pages unchanged. The lane that received it mapped them all, and the frames behind it waited | The migration's task thread maps them. Pages are marked complete a machine word at a time | slowest 124, 143 ms; stall 6.2, 9.2 s | 29, 42 ms; 2.6, 3.7 s |
| stuck-urgent | A fault tried all eight stalled urgent lanes, three at a time, and waited for a timeout on each | Bulk lanes carry the faults once they have overtaken two urgent lanes | slowest 11.6, 13.1 ms | 8.6 ms |
| eight-at-once | Lanes read late while other VMs' memory was zeroed | 2 MiB pages too are [zeroed by a touch](../decisions/zeroing-gigantic-pages.md#the-lock-on-our-address-space) | slowest 16 to 57 ms (three runs) | 6.9, 11.9 ms |
| database-2m | One lane read nothing for 27 ms, while threads of ordinary priority held the lock. A lane that was 10 ms behind was taken to be flooded by a hostile peer, and lost its real-time priority | A lane keeps its priority while it is delivering missing blocks | slowest 27.7 ms | 8.7 to 10.8 ms (five runs) |
| small-page-storm | Each of 300 pages was requested on all fourteen lanes | In a storm, only one lane of each channel sends requests | p99 8.6, 10.1 ms | 7.8, 9.6 ms |

## The last pass of precopy
Passes went on until one had failed to shrink, so the last was always wasted. On huge pages that can be foreseen. If a
pass hashed as much memory as the one before, and the link was idle for over a quarter of it, then hashing sets the pace
and the next pass will be no shorter. Precopy now ends there.

| | passes, s | total s | stall s |
| --- | --- | --- | --- |
| database-2m before | 6.26, 2.35, 1.29, 1.16 | 13.1 | 45.8 |
| after, on a host that was quieter | 5.78, 2.10, 1.04 | 10.8 | 45.1 |
| tiny-records before | 2.16, 0.36, 0.28, 0.28 | 3.7 | 7.2 |
| after | 2.18, 0.36, 0.26 | 3.3 | 6.9 |

## What is left
- **A storm on 4 KiB pages has a p99 of 8 to 10 ms.** The source now has all 300 pages out within 3 ms, but the
  destination takes some 20 µs for each. On a faster machine, eight lanes (p99 6 to 7 ms) were not twice as quick as one
  (11 to 12 ms). Our guess is that the VM's single userfaultfd is the limit: page lending uses several, and takes 4 ms.
- **A bulk lane can fall 25 ms behind** on scattered small pages. Its late acknowledgements lengthen the timeout of all
  lanes, so its frames are retransmitted late.
- A VM that rewrites all of its memory is sent twice before that is noticed: 5.2 s of precopy for 6 GiB.
- At 40 Gbit the link was 87 and 92% busy. Eight VMs at once had it 83 to 95% busy.
- After a bit flips on every lane, the next faults take 8 to 13 ms, while the lanes connect again.

## Wrong guesses
- That the stall of tiny-records was the pacer taking small frames for a slow link. Its rate never fell under 95%.
- That the copies of requests were what made the storm slow. Dropping them only moved the queue to the destination.
- That the source had come to need more CPU than in the baseline commit (`lab/BASELINE`), since it uses 4.3 cores
  against 2.8. In a profile of busy-2m their lanes took 52 and 49 s. The baseline takes longer over the same work.
