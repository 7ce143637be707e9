# The two locks in a storm

> **Overtaken** by [shorter turns at the source](direct-path.md) and [at the destination](the-destination-in-a-storm.md).

**Problem.** Once [the collapse](fault-storms.md) was cured, thin-storm had a p99 of 7.5 to 11.7 ms where it must have 5.6, and small-page-storm 6.3 where it must be under 5.

All figures are from quiet machines of 32 cores (AMD EPYC, themselves VMs), with TLS and fresh seeds. Every run was right in every byte.
**Each table is from another machine, and most cells are single runs.** [The trial's patch](storm-locks-trial.patch) has the switches, a record of every turn at a lock, and the script that sums it up.

## What the traces showed
Both locks were saturated. A turn takes several microseconds, where the simulator assumes 0.7. The likely reason is that each one fetches the core's data from another core's cache.
A waiter sleeps after some 15 µs and takes 50 to wake, so a lock that is held for two thirds of the time is as full as it gets.

| small-page-storm, first 6 ms of each burst | at first | with both changes below |
| --- | --- | --- |
| destination: turns for each fault | 4.3 | 1.6 |
| share of the time that its lock is held, and the mean of threads that wait for it | 52%, 1.5 | 47%, 0.8 |
| source: the same | 63%, 4.6 | 67%, 5.0 |
| median turn for requests, for a poll and for an acknowledgement, µs | 27, 5.6, 8.5 | 22, 6.0, 8.0 |

On thin-storm the tail was the destination's. The slowest 2% of faults spent 4.2 to 6.2 ms in frames that had arrived and lay unread, and the median fault 0.3 to 0.8.
The first run on that machine collapsed for a reason that is not known, with frames unread for 52 ms. Its host had held it up for 5 s in all.

## Choice
- **The destination takes its lock for each frame, not for each page.** Asking, allocating and placing each had a turn for every page. On thin-storm, the p90 of a frame's time unread fell from 2.7 ms to 0.7 and 0.8.
  The price is that the agent's own time of a fault ends up to 15 placings late. The guest's is unchanged.
- **`ReadAhead` looks its stretches up**, by a byte for each chunk, and keeps them in a set by whose turn it is. Leaving it out altogether gave turns of 14 µs for requests, so the index has won only part of its cost.
  The former one also never forgot a stretch that had grown, so 256 old scans kept any new one from being noticed.

Neither was timed by itself, and cheaper TLS records came in at the same time.

## What was tried
A cell has the p99 and the slowest fault in ms, the count of faults, late seconds, and the blackout in ms. Totals were 4.3 to 5.0 s.
Cores were 4.0 to 4.4 and 3.2 to 3.4 on thin-storm, and 3.4 to 4.0 and 4.6 to 5.0 on the other.

| before the two changes | thin-storm | small-page-storm |
| --- | --- | --- |
| nothing | 7.7, 12; 6,184; 0.06; 11 | 6.3, 10; 20,069; 0; 14 |
| no read-ahead, no requests on bulk lanes, and huge pages in order of arrival | 9.8, 13; 5,793; 0.05; 12 | 5.6, 8; 19,425; 0; 110 |
| and waiters spin 20 times as long | 10.8, 21; 5,247; 0.05; 11 and 8.3, 18; 5,450; 0.04; 12 | **11.9**, 18; 18,961; 0.03; 113 |
| and no bound on a lane's backlog | 9.0, 18; 5,413; 0.04; 8 | |

Spinning filled the link, at 23 to 24 Gbit against 17, and gave a p99 of 5.3 ms as the agent sees it. But the guest's got worse, presumably since spinning real-time threads take the vCPUs' cores.

| after them | thin-storm | small-page-storm |
| --- | --- | --- |
| nothing | 7.2, 11; 5,996; 0.06; 11 and 8.1, 12; 6,120; 0.07; 11 | 5.9, 8; 19,998; 0; 13 |
| A: bulk rests while 32 pages are unacknowledged, and gives back what it holds | 6.6, 9; 6,239; 0.06; 11 | |
| A and B: no requests on bulk lanes | 6.6, 11; 6,281; 0.05; 9 | 5.3, 8; 19,551; 0; 113 |
| C: a page counts 60 µs toward a lane's backlog, not 20 | 6.6, 12; 6,138; 0.05; 10 | |
| D: 16 small pages to a batch, not 8 | | 6.0, 46; 19,828; 0.02; 16 |
| A, B, and C or D | 6.8, 10; 6,253; 0.06; 9 | **4.8**, 6; 19,146; 0; 12 |
| and waiters spin a quarter as long | 6.9, 9; 6,431; 0.07; 9 | 5.8, 16; 20,161; 0; 15 |

Cores were now 3.4 to 3.7 and 2.8 to 3.0, and 3.0 to 3.1 and 4.2 to 4.5.

Then the lock's holder was made to run the calls of those who wait, while the core is in its cache. That is known as flat combining.

| on a third machine | thin-storm | small-page-storm |
| --- | --- | --- |
| **what ships** | **6.6**, 9; 6,362; 0.05; 8 | **5.2**, 18; 19,793; 0; 15 |
| combining at the source | 6.3, 12; 6,063; 0.04; 7 | 6.8, 13; 18,909; 0; 13 |
| with A and D | 6.8, 6.7 and 7.2; slowest 9 to 12 | 5.7 and 5.1; slowest 8 to 9 |
| and at the destination, with B, and C on huge pages | **5.6, 6.1 and 5.8**; slowest 8 to 10 | 4.7 and 5.7; slowest 8 and 85 |

"What ships" is the trial's build with every switch off. The last two rows had 6,159 to 6,297 faults, 0.03 to 0.04 s late and blackouts of 7 to 10 ms on thin-storm. The other had 19,567 to 19,842, at most 0.01 s, and 13 to 125 ms. Cores were much as before.
With combining, a send lane's time for each batch was 440 µs, against 860 on the second machine, and the agent's own p99 was 4.3 ms, which is the floor. The guest saw 5.9 in that run.

**None of A to D, nor combining, ships.** Together they gain about 0.8 ms on thin-storm and nothing certain on the other, and have been through no fault test.
A would idle the link in a lasting storm of small pages, and B gives up the second copy of a request.

## The misses, and their causes
| p99, ms | now | must | floor | cause |
| --- | --- | --- | --- | --- |
| thin-storm | 6.6 to 8.1 | 5.6 | 4.1 | The source's lock keeps the link at 58 to 67%. Beyond that, the guest sees about 1.5 ms more than the agent |
| small-page-storm | 5.2 to 5.9 | under 5 | 4.0 at 11 µs a page | The source's lock. Behind it, a receive lane takes about 40 µs for each page, and there are eight |
| busy-2m | 3.6 | 3.2 | | A queue for the wire while nearly every touch faults. The slowest 2% come in the first 0.6 s, and wait 1.8 ms behind other pages |
| lone-fault-2m | 2.4 | 2.3 | 1.07 | The agent's own p99 was 1.95 where the guest's was 2.5 |

busy-2m had 1,796 faults, the slowest of 6.0 ms, a total of 13.0 s, and 4.2 and 3.3 cores. lone-fault-2m had 1,289, 7.1 ms, 6.3 s, and 3.6 and 3.1. Neither had a late query, and both blackouts were 3 ms.
A median lone fault takes 0.29 ms until the source has heard, 0.10 until the first frame is begun, 1.07 until the last has arrived, 0.14 to read that, and 0.04 to place it.

What the guest sees beyond the agent is probably its threads' wait for a core behind real-time ones. That is inferred: no run had `agent_cores`. full-size-rows was not run.

## Six workloads that nothing was tuned for
They are in [untuned](../../lab/scenarios/untuned), and ran once each on what ships. The floor is worked out from the file, with 11 µs for a thin page and 0.67 ms for a whole one.

| | p99, ms | floor | slowest | faults | late, s | blackout, ms | total, s | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| late-bursts | 4.5 | 2.9 | 6 | 9,694 | 1.68 | 87 | 4.2 | 3.0; 4.5 |
| large-records | 6.0 | 4.7 for its writers alone | 7 | 475 | 0 | 8 | 5.9 | 4.2; 2.7 |
| parallel-scan | 3.1 | 1.8 | 5 | 6,500 | 0.07 | 36 | 4.2 | 3.3; 4.5 |
| moving-hot-set | **6.0** | 2.5 | 13 | 6,498 | 0.10 | 12 | 4.9 | 3.7; 2.9 |
| thin-and-thick | **10.8** | 4.7 | 14 | 4,425 | 0.08 | 12 | 5.2 | 3.6; 2.9 |
| crowded-corner | **16.7** | 3.8 | 80 | 4,626 | 0.11 | 102 | 4.2 | 3.0; 4.6 |

The last three are over 1.5 times their floor plus 1 ms, and none has been traced. crowded-corner was made to lie in one stripe, so all its vCPUs wait at one userfaultfd.
Small pages could have far more stripes, since their mappings join again. In moving-hot-set the link was 27% busy, so bytes are not its limit. A query of late-bursts has 16 touches in a row, which is why it is late.

## Wrong guesses
- The source's searches were taken for the cause. Without read-ahead the lock was as full as before, since more polls took its place.
- **The blackouts of 100 ms on small pages are not in the handover.** In such runs the agents' steps take 4 to 9 ms. Of the guest's 300 threads, 2 to 7 then first run 35 to 124 ms after the pause, several at the same moment. What holds them is not known.
- `explain` had lost no events. A frame is noted with its extent, which in a storm is most of the VM, so the destination named the wrong frame.
  A cure left at most 1% unexplained in seven runs of small-page-storm, where it was 70%. [Another form of it](the-destination-in-a-storm.md#faults-that-the-source-cannot-account-for) was merged.

## What is left
1. Merge that cure. Run both storms with `agent_cores`, to tell the lab's part of the p99 and of the blackouts from ours.
2. Combining needs a seam, so that the simulator can run it. The simulator's turn at the lock should cost 5 µs.
3. The thread for faults spends 60% of its time in `ppoll` on 18 descriptors, by a profile on a crowded machine. epoll would spare that.
4. The bound on a lane's backlog and today's rule for resting bulk still have no figure to their name. Their stricter forms, C and A, each have one run. Replace them or delete them.
