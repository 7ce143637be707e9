# Short passes and the pause at 768 GiB

**Problem.** full-size and full-size-rows ended in storms of 7,000 to 9,000 faults, because their short passes did not get short enough for the pause.
full-size's grew to 620 ms with the link half idle. Those of full-size-rows stayed at 70 ms. In the pause, collecting and scanning the log took 22 to 33 ms.

A pass settles at w / (1 − r), where w is the time that it wastes and r the guest's share of what the lanes can do. So every waste counts several times.

## The changes
Single runs with TLS. *Before* is on 32 cores and void for steal. The others are on 22 Xeon cores, while builds ran on ten more.

| change | why | what we saw |
| --- | --- | --- |
| A batch of small pieces is one frame | Each piece of 8 KiB cost the destination five turns at its lock | full-size's passes settle at 24 ms, and it has 18 faults for 9,168. The next change was in that run too |
| The log has an index | Library and agent each read 24 MiB of masks in every pass, nearly all zero | Collecting in the pause: 10.9 to 6.6 ms in full-size, and 6.8 to 4.8 in full-size-rows |
| Scans lead by 4 ms of work, not by 8 MiB | Lanes get through 8 MiB of patched blocks in a millisecond, and then waited for the VMM | full-size-rows without ballast, at 32 MiB for 8: passes of 16 ms for 37, and 22 ms of waiting for scans in all for 338 |
| Precopy does not end on an unusually long pass | The pause sends what was written during the last | One run had ended on 36 ms where 22 was usual. Not timed by itself |
| One turn at the lock for each scan, not six | The lanes keep the lock busy, and the pause has over a hundred scans | full-size-rows' last scan took 19 ms for 23, among other changes. Not timed by itself |
| Holes are sought without realtime priority | That takes 10 ms for each GiB of small pages, and vCPUs queued on the core meanwhile | In a prototype, ten blackouts of at most 12 ms, where some had had 100. Not timed again |

A prototype also gained by judging a held-up lane by its CPU time. That code is no longer in the product, and [the gate](write-gate.md) does its job without a guess.

The index is a second shared file, which a new command hands to the library. A running VMM with the last release's library refuses it, and the agent then reads all masks as before.

| with all of these | faults | p99 ms | blackout ms | late s | total s |
| --- | --- | --- | --- | --- | --- |
| full-size: before | 9,168 | 13.2 | 27 | 0.47 | 29.7 |
| with the first two changes | 18 | 6.6 | 55.5 | 0.07 | 25.5 |
| with all | 19 | 3.5 | 38.7 | 0.09 | 29.4 |
| full-size-rows: before | 7,104 | 24.9 | 38 | 0.22 | 22.2 |
| without the single turn for each scan | 0 | | 57.9 | 0.73 | 27.0 |
| with all | 0 | | 38.2 | 0.35 | 27.1 |

The two rows "with all" also have other work on the destination. The blackouts of over 50 ms had 11 ms in which it opened the sealed memory, and that then took 3.
The total time is mostly the first pass, which reads zeros for 18 to 25 s on these cores.

**The storm is avoided, and the blackout pays for it:** the pause now sends the rest. In full-size-rows that is 22 ms, which depend on what was written and not on the VM's size.

**Shorter passes brought out a noisy measure.** While a manager's order was awaited, passes fell under a millisecond, and one of hundreds showed half of the true dirty rate.
The link then seemed to have room for the database's log, which was put back: 1,900 faults for 20, in one simulated seed of four. The rate is now averaged over 20 ms, and none of eight seeds has that.

## What still grows with the VM
The VMM reads its own bitmap, which has 24 MiB at 768 GiB. KVM's is as large, and has no index, so we gave the lab's stand-in none. That is the 5 ms of collecting, and its floor is about 2.5.
The link idles meanwhile. Dirty blocks could be sent as each part is collected, but no block may be called clean before the whole log has come in without a failure. That would gain at most those 5 ms, and was not built.

## crowd
Its pages all lack about as much, since its hot records are scattered one by one. So there is nothing to level, and its p99 is the bytes that are left: 300 pages of 270 KB take 26 ms.
Those bytes depend on how full precopy keeps the link, which [the longer lead](write-gate.md) improves.

On paper, leaving out the hottest 4 to 8% of records for good would halve what is left. But telling them from the rest takes several more passes of over a second each, which the total time would pay for.
Leaving out what two scans in a row have found makes it worse at first, since those blocks are left for postcopy too. Neither was built.

**Why the guest sees faults of over 100 ms where the agent knows of 35.** We had the guest read its thread's time on the run queue at each fault, in one run on 22 cores, of which 17 were for vCPUs.
All 161 faults over 42 ms ended within the same 68 ms. They took 69 ms on average, of which their threads had waited 34 for a core, and the slowest had 79 of its 113.
That is the end of postcopy, by inference: nearly all of 300 vCPUs can then run, each with 0.8 s of queries to catch up on. They are 1.6% of the faults, so here they are the p99. With 27 cores for vCPUs they were only the p99.9.
The VMM's thread that reports the end of postcopy waits too, which makes postcopy seem 0.1 s longer and the link idle. A host whose vCPUs have cores of their own has neither.
