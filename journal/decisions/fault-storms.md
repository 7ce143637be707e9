# A fault path that does not collapse

**Problem.** With 300 vCPUs the fault p99 was 70 to 100 ms on thin-storm and 30 ms on small-page-storm, while the link was a third busy.
In order of arrival, the p99 is about N × max(b / rate, c) + 0.7 ms, where N vCPUs wait, a page lacks b bytes, and c is whatever a fault costs that cannot
be done side by side. c was 42 µs, and 5 ms needs under 14. Traces of a prototype had shown how it then feeds on itself:
1. A wake walks all waiters under the lock of the one userfaultfd. A test of the kernel alone ends 46,000 faults a second with one, and 290,000 with 16.
2. Once waits pass 10 ms, all 16 lanes ask for each page, and each request searched 300 pages under the source's lock.
3. A lane drained those requests while it held a batch, once for 121 ms, and was then demoted as if it were flooded.
4. Nothing bounded an urgent lane's unread frames, so one slow reader collected the queue.

**Choice.** Remove each of these, since none helped alone in the prototype.

| change | where | how it differs from the prototype, and why |
| --- | --- | --- |
| 16 userfaultfds | `vmm/stripes.h`, `PageQueues`, `FaultQueues` | 64 stripes a region take turns, in place of 16 parts: a hot set is often contiguous. It works with the release: see below |
| No searches | `RequestedPages`, `PendingFaults`, `Stalls` | Maps over memory that is allocated once. The prototype's short cut held only for pages of 2 MiB in order of arrival. Here no order changed: the simulator counted the same 3,531,733 events in 200 seeds |
| No repeats for a page that waits its turn | `PendingFaults::is_overdue` | The prototype repeated nothing while any page arrived, so a lost request could wait for the whole storm. Here it is repeated after 10 ms as ever, if a later page was served or none is |
| Bounded reading, and shared turns at the lock | `SendLane::receive`, `Incoming::serve` | Nothing is excused from the guard against floods |
| A bounded backlog on each lane | `Crew::is_behind` | The prototype called such a lane unfit, which hands faults to bulk lanes and stops its rescues. It also ignored the path's length |
| One frame for a batch | `wants_one_frame` | Only for what vCPUs wait for. 62 whole blocks fit with their headers, and not 63 |
| Small pages share a batch | `FaultScheduler::take_more` | New. Up to 8, and only while 8 more wait |
| Bulk rests in a storm | `Sender::bulk_rests` | Only while the faults' bytes fill the link, and all urgent lanes are fit. By the count of pages alone, a lasting storm of small pages would idle the link |

Each page is still asked for on two lanes, one of each channel. The second copy is what rescues a request from a silent lane at once, and now costs one look-up.

## Measured
On one quiet machine of 32 cores (AMD EPYC), with TLS and fresh seeds, in turn with 42711bae. No run was void or dropped a lane, and all were right in every byte.
Cores are those of source and destination.

| | p99, ms | faults | slowest, ms | late, s | blackout, ms | total, s | cores | link busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm, before | 64, 114, 95 | 3,903, 3,172, 3,570 | 87, 138, 116 | 0.15, 0.21, 0.20 | 12, 12, 16 | 5.0, 5.2, 5.0 | 3.9 to 4.4; 3.2 to 3.6 | 24 to 33% |
| now (must: 5.6) | **7.9, 11.7, 7.5** | 6,144, 6,094, 6,335 | 11, 16, 10 | 0.07, 0.07, 0.06 | 13, 12, 9 | 5.0, 4.9, 4.9 | 4.1 to 4.5; 3.3 to 3.7 | 52 to 60% |
| small-page-storm, before | 34, 31, 37 | 25,421, 27,569, 24,979 | 48, 61, 58 | 1.8, 2.0, 1.6 | 36, 48, 10 | 5.2, 5.3, 5.0 | 4.3 to 4.4; 4.8 to 5.0 | 69 to 75% |
| now (must: 5) | **6.2, 6.5, 6.4** | 21,045, 21,166, 20,227 | 11, 9, 10 | 0, 0, 0 | 14, 7, **115** | 4.7, 4.5, 4.5 | 3.4; 4.5 to 4.7 | 82 to 86% |
| busy-2m, now; one run | 3.5 | 1,729 | 6.7 | 0 | 4 | 12.8 | 4.9; 3.9 | 94% |

busy-2m had 3.5 and 3.8 at 7d03e6b5, on another machine; it was not run in turn. The median fault takes 4.1 and 2.8 ms with 300 vCPUs, which is 14 and 9 µs each.
By the formula, the p99 gives c = 24 and 19 µs. So **the aim of under 14 µs is missed**. The prototype had 4.7 to 5.3 ms on thin-storm and 9.9 on small-page-storm, on other machines.

Then one thing at a time was taken out or added. **These are single runs**, so a difference of under 2 ms on thin-storm, or 0.5 on the other, shows nothing.
Each cell has the p99 and the slowest in ms, the count of faults, late seconds and the blackout in ms. Totals were 4.4 to 5.0 s.

| | thin-storm | small-page-storm |
| --- | --- | --- |
| one userfaultfd | **37**, 48; 4,326; 0.13; 16 | **28**, 54; 21,762; 1.17; 27 |
| a frame for each piece | **83**, 98; 4,784; 0.18; 8 | **14.7**, 31; 20,816; 0.12; 93 |
| small pages go singly | | **10.7**, 14; 23,264; 1.39; 115 |
| no bound on the backlog | 7.3, 11; 6,217; 0.06; 10 | 6.1, 70; 20,072; 0; 94 |
| bulk never rests | 8.4, 16; 6,276; 0.08; 11 | |
| bulk rests by the count of pages alone | | 6.4, 46; 20,170; 0; 15 |
| pages go in order of arrival | 7.6, 14; 6,222; 0.06; 10 | |
| bulk lanes do not ask while pages flow | 8.0, 11; 6,073; 0.05; 10 | 6.0, 8; 20,311; 0; 12 |
| no read-ahead while 32 pages wait | 6.8, 9; 6,316; 0.06; 10 | 5.7, 8; 19,802; 0; 16 |

The index, bounded reading and the rule on repeats were not timed by themselves.

## Sixteen userfaultfds and the release
Only the VMM's process can make one, and a range cannot go from one to another without a moment in which nothing traps.

| option | why or why not |
| --- | --- |
| More descriptors in the Attach | The released agent refuses the VM |
| The agent orders stripes as a move begins | Works with every age, but a thread that touches memory in that moment reads zeros |
| The library sends them once it is admitted | The agent would have to change queues while it serves faults. It cannot wait for a Reply, which may be behind a Load that waits for memory |
| **A message before the Attach** | Chosen. The released agent refuses it with a fixed sentence and logs one warning, and the library attaches again with one userfaultfd, before the VMM counts on trapping |

That left an agent that is *downgraded* while a VM with stripes waits or arrives, whose vCPUs stood still until postcopy was over. [A mirror](stripes-and-rollback.md) has since cured that.

The price: the kernel never joins mappings of huge pages again, so a VM that has moved without lending keeps up to 64 for each region.

## The simulator
It had no lock that anyone waited for, and wakes were free for the waker. Now a turn at the core's lock takes 0.7 µs, which is an estimate. A wake takes 12 µs and 32 ns for each waiter
of its userfaultfd, which fits the 46,000 a second. With those it shows the collapse, though at less than half its size: it still knows neither searches nor demotion.

| fault p99 in the simulator, ms | former code, former costs | former code | now |
| --- | --- | --- | --- |
| thin-storm | 4.5 | 30.4 | 3.9 |
| small-page-storm | 1.3 | 14.2 | 3.0 |

In the table of figures, with the new costs on both sides, the only time or count of cores that rose by over 9% was one of convoy's blackouts, from 11.6 to 12.7 ms.

Rescues in the middle of a storm were played at three moments each. This is the slowest fault in ms, and "former" is with the former costs, since its collapse would hide the rescue.

| | thin-storm: former | now | small-page-storm: former | now |
| --- | --- | --- | --- | --- |
| the bulk lanes go silent, which costs nothing | 3.8 | 3.7 | 1.4 to 1.6 | 3.1 to 3.4 |
| the urgent lanes are reset | 4.3 to 4.4 | 4.8 to 5.0 | 1.3 to 2.8 | 2.8 to 3.1 |
| the urgent lanes go silent | 7.7 to 12.1 | 7.5 to 8.0 | 3.4 to 5.5 | 4.4 to 8.7 |

## Failures and wrong guesses
- Seed 352 of the family `packets` breaks "set share" with 39.8%, where 40 is the least, and is **open**. Resting bulk was the suspect, but the VMs have one vCPU each, and it fails without that too.
  For its first second, `Capacity` takes 16 tenants for a slow link and sends frames of 16 blocks. The other 165 seeds with tenants among the first 700 have the same mean as before, 12.16 Gbit, and the same least, 11.4.
- The first bound on the backlog added a batch's time on the link to that for placing it, and counted each chunk of a 1 GiB page as a page. One lane at 100 Gbit then filled half its path. Seed 2709712029 caught that.
- The backlog was expected to matter most after the userfaultfds, and no run shows that it does. One frame for a batch was expected to be a refinement, and without it thin-storm collapses as before. So turns at the destination's lock can still feed a collapse, by a way that is not understood.
- The simulator is still an optimist by half.

## What is left
[storm-locks](storm-locks.md) goes on from here, with the two locks, the blackouts of 100 ms on small pages, and what `explain` could not explain.
- Not timed: lending, 1 GiB pages, 100 Gbit, database-2m, outrun, full-size and QEMU.
- No test shows that a lane sends between two turns of reading. Rescues were timed only in the simulator.

## The code
[fault-storms-trial.patch](fault-storms-trial.patch) adds the switches with which single changes were timed.
