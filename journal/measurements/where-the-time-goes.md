# Where the time goes

The main job has three sizes: a fault, one VM's move, and a rollout over a fleet. This page sets each beside the least time
that the hardware needs. It gets a new section after each big change, and the newest comes first.

**The size.** The largest VM has the target's 768 GiB and 300 vCPUs, but 752 GiB of it are [ballast](../decisions/how-we-measure.md#ballast),
which is read and not sent. The fleet has the target's 8,000 hosts, with real planners and etcd, but its hosts and moves are simulated.
All ran on one machine of 32 cores. Separate machines were not borrowed for this: those at hand have 64 GiB at most, and earlier had about
0.4 Gbit between them, so they could hold neither the VM nor the link.

**The method.** `./dev bench FILE --report` has the guest's own times, each agent's CPU time, and what `pageferry explain` measured of the link
and of the ten slowest faults. The fleet's figures come from the hosts' records of `./dev bench fleet --keep-logs`, in hours of the fleet's own time.

## After a full link and the coldest blocks first: 2286fdb6
[Its own page](speed-after-fa98b1fa.md#where-the-time-goes) has the table, beside fa98b1fa.

## One commit, measured whole: fa98b1fa
Medians, with the worst in brackets, in turn with b1b81e6d. [one-commits-figures](one-commits-figures.md) has the method, every run and each miss.

| job | b1b81e6d | fa98b1fa | limit | where the time goes, and what stands in the way |
| --- | --- | --- | --- | --- |
| thin-storm, p99 ms | 32 (34) | 4.1 (4.2) | 3.8 | Within a tenth of its limit |
| small-page-storm, p99 ms | 19 (20) | 3.5 (4.0) | 3.6 for a bare server | At its limit |
| full-size, p99 ms | 35 (40) | 2.2 (4.0), of 22 faults | 1.6 | Precopy converges, so there is no storm |
| its pause, ms; its total, s | 28; 100 | 35; 35 | under 5; 12 | Not traced again |
| full-size-rows, p99 ms | | no fault in four runs, and **7.2** in one | 1.6 | A lock at the destination 37%, and placing 23% |
| crowd, p99 ms | 44 (45) | **50** (64) | 27 to 31 | The agent's own p99 is 38, of which 97% is behind other faults. [The rest is outside the agents](one-commits-figures.md#crowd) |
| fast-move, total s | 5.4 (5.7) | 3.0 (3.2) | 2.1 | Computing: a first pass takes 3.3 cycles a byte at the source, on 7.2 of 8 cores |
| fast-drain, total s | 7.8 (8.4) | 5.1 (6.0) | 2.0 | Not traced again |
| SQLite's lost work, s | | 1.7 to 2.1 | 0.02, the pause | Precopy, in which the guest falls to about half its speed |
| A rollout over 8,000 hosts, h | | 16.9, once | 11.5 | Not traced again. It had three failovers, at 250 times life's speed |

## After resting bulk, long frames in precopy and cheaper pieces: 2651f590
In turn with b1b81e6d, three times each, on the same kind of machine and with the same two ciphers as below. Every run was right in every byte, and a star marks a void run.
Rows that name a commit ran on that one, shortly before it was merged. The fleet was not run again.

| job | b1b81e6d | 2651f590 | limit | typical; slowest | where the time goes, and what stands in the way |
| --- | --- | --- | --- | --- | --- |
| thin-storm, p99 ms | 143\*, 28.4, 32.9 | 3.92, 4.38, 4.48 | 3.8 | 2.8; 6.5, 8.5, 10.3 | The link is busy for 70 to 83% of the storm |
| small-page-storm, p99 ms | 121\*, 19.0, 17.5 | 4.20, 3.55, 3.25 | 3.6 for a bare server | 1.9; 8.6, 7.6, 8.5 | In a traced run the slowest 2% spent 0.4 ms until heard, 0.6 until sent, 0.6 on the way, 1.2 unread and 0.4 being placed |
| crowded-corner, p99 ms | 233\*, 21.8, 24.9 | 8.67\*, **5.35**, 3.17 | | 1.8; 12.8\*, 9.6, 10.6 | Likewise: frames lie unread at the destination for 1.3 to 1.7 ms. The run of 5.35 was not traced |
| full-size-rows, near 03111960 | | p99 **11.5**\* of 530, **6.7** of 598, and no fault; pause 47\*, 42, **51** ms | 1.6 ms | 1.7; 8.4 | [The last pass](../decisions/the-last-storms.md) is as long as the pause may be, so it ends in either |
| crowd, at 4c18672f | | p99 **58.9**\*, **47.6** | 27 to 31 | 31; 122 | 38 of the slowest's 39 ms at the agent are the queue of other faults. That follows what the last pass leaves |
| busy-2m, CPU s of both hosts, near ae975a23 | 114\*, 106, 101 | 79, 78, 72 | | p99 3.45, 3.39, 2.99 ms | [Copies, the cipher and the kernel's TCP](../decisions/long-frames-in-precopy.md) |
| packet-busy-2m, p99 ms | 12.2\*, 3.59, 3.27\* | 5.05\*, 3.08, 3.21\* | 2.2 | 1.7; 9.9\*, 6.5, 5.2\* | |
| packet-tenants, the tenants' Gbit | 13.5, 13.4, 13.6 | 13.8\*, 13.1, 13.1 | | p99 7.9\*, 6.7, 6.4 ms | Others keep the queue full |
| packet-shallow, p99 ms | 13.1\*, 3.25, 3.95 | 4.64, 3.76, 3.36 | 2.2 | 1.7; 7.2, 7.6, 4.8 | 424, 0 and 727 packets were dropped, against 2,604\*, 0 and 29. Not traced |
| packet-three-sources, p99 ms | 22.5\*, 5.17, 5.35 | 3.58, 3.32, 3.77 | 2.2 | 1.8; 5.4, 4.2, **23.7** | The run of 23.7 dropped 1,092 packets. Not traced |
| fast-move-4-cores, total s | 10.6\*, 9.64, 8.13 | 4.89, 5.02, 5.35 | 2.1 on the wire | | Computing: the source's four cores are full |
| fast-drain, total s, near bf1fb8ba | 8.32\*, 8.96, 8.24 | 5.71\*, 5.73, 5.25 | 2.0 | | Computing, on six cores that are full |
| fast-1g, slowest fault, ms | | 105, 107, 114 | 86 | 101 | The source's eight cores are full: TLS, and waits for a core |

e123ab7b then ran in turn with 4c18672f, since two void runs of crowd had medians of 43 and 47 ms. That was steal: its p99 was 45.6, 60.4 and 42.2 ms against 50.9\*, 44.3 and 56.6, with medians of 30 to 32 against 31 to 41.
In the same batch full-size-rows had **7.95** ms of 221 faults, **10.6**\* of 2,350 and **7.18** of 33, with pauses of 42, 42 and 45 ms. So cheaper pieces brought its pause under 50 ms, and did not cure its p99.
crowded-corner had 3.57, 4.06 and 3.63, and full-size once 3.21 of 22.

Four pairs of b1b81e6d and e123ab7b had no void run:

| | b1b81e6d | e123ab7b | ratio of medians |
| --- | --- | --- | --- |
| busy-2m, CPU s | 106, 104, 104, 104 | 74, 70, 71, 69 | 0.68 |
| busy-2m, p99 ms | 3.53, 3.39, 3.73, 3.94 | 3.27, 3.34, 3.50, 3.15 | |
| fast-busy-2m, postcopy s | 5.18, 5.11, 5.44, 4.68 | 3.32, 3.53, 3.43, 3.46 | 1.49 |
| fast-busy-2m, p99 ms | 8.55, 6.82, 10.0, 4.13 | 2.56, 3.03, 2.49, 2.55 | |
| fast-drain, total s | 8.11, 7.96, 8.49, 7.57 | 4.96, 5.00, 5.40, 5.24 | 1.57 |
| fast-drain, longest blackout, ms | 55, 70, 25, 46 | 35, 17, 13, 9 | |

One batch at 4c18672f had the scenarios that had not been timed since the shorter turns, twice each. The p99, in ms: outrun 9.68\* and 8.81, database-2m 5.97\* and 5.48, moving-hot-set 2.96 and 3.06,
thin-and-thick 2.83 and 2.55. storm-reset's slowest faults took 7.6 and 9.8. Once each, two-tenants had 3.71, packet-storm 2.32, and lend-database-2m 4.39 with a slowest of 443.

## After shorter turns, an even spread and zeroing beside the pass: c8127a15
In turn with b1b81e6d, on a quiet EPYC with VAES and no AVX-512. c8127a15 was built against ipsec-mb 2.0, and the release against Debian 12's 1.3, so the
gains at 100 Gbit include the cipher's. The last three rows ran once, and without the release. Every run was right in every byte. A star marks a void run.
These runs kept no account of causes, and the fleet was not run again.

| job | b1b81e6d | c8127a15 | limit | typical; slowest | what stands in the way |
| --- | --- | --- | --- | --- | --- |
| thin-storm, p99 ms | 34.1, 37.7, 30.0 | 4.28, 4.26, 4.18 | 3.8 | 2.9; 5.7, 10.1, 10.8 | In [a trial of the spread](../decisions/direct-path.md), the slowest mostly waited in the link's queue |
| small-page-storm, p99 ms | 21.5, 20.9, 20.6 | 5.03, 5.34, 5.43 | 3.6 | 2.1; 11.2, 10.3, 10.1 | No better than the 4.8 to 5.2 [of 7f5b24f5](data-path-against-the-release.md). Placing at the destination, and [bulk that takes the vCPUs' cores](six-more-storms.md) |
| storm-silence, slowest ms | 59, 61, 56 | 11.5, 9.6, 12.7 | | 3.0 | |
| busy-2m, p99 ms | 3.16, 3.42, 3.18 | 3.11, 3.53, 3.22 | 2.2 | 1.8; 7.1, 5.4, 7.6 | One run had 1,466 KiB of bulk ahead, and the others 307. The release had 468 to 594. Not traced |
| busy-2m, CPU s of both hosts | 104, 101, 101 | 93, 95, 87 | | | All of the gain is the destination's. The source used 57, 58, 53 against 58, 56, 56 |
| fast-move, total s | 6.42\*, 5.59, 5.85 | 3.24, 3.29, 3.01 | 2.1 | | [Eight full cores](../decisions/cycles-at-a-hundred-gbit.md), at 65 to 71 Gbit |
| fast-busy-2m, postcopy s | 5.67, 4.97, 4.95 | 3.68, 3.87, 3.45 | 2.1 | | The same |
| fast-busy-2m, p99 ms | 13.1, 6.0, 10.9 | 3.3, 3.4, 2.1 | 0.6 | 1.4; 11.1, 6.9, 3.9 | |
| full-size | | p99 2.3 ms of 12 faults, pause 38 ms, 32.7 s | 1.6 ms; 12 s | 1.5; 2.3 | Precopy converges, so there is no storm |
| full-size-rows | | p99 8.1 ms of 2,140\*, pause 43 ms, 32.2 s | 1.6 ms; 12 s | 2.2; 11.2 | It still ends in a storm of patches |
| big-database | | p99 2.3 ms of 17, pause 25 ms, 25.3 s | 1.6 ms; 16.5 s | 1.3; 2.3 | |

Four other batches on these machines were mostly void, since their hosts stole up to a third of the cores' time. Under such steal thin-storm had 8 to 70 ms.

## Before: d7f2b579
On a quiet EPYC without AVX-512, with TLS. full-size ran three times, and the others once. A star marks a void run.

| job | took | limit, and how it is counted | half, 90% and the last were done after | where the time went | why the last were last |
| --- | --- | --- | --- | --- | --- |
| **A fault** of full-size | p99 7.6, 7.0, 8.3 ms, of 261, 90 and 1,891 faults | 1.6 ms: a round trip and one page's blocks | typical 2.6, 2.4, 3.9 ms; slowest 31, 7, 17 | Differs by run. Behind bulk 32% in one, the wire 35% in one, unexplained 78% in one | Not one cause. Whether there is a storm at all depends on how little the last pass left |
| of full-size-rows | p99 19.5 ms, of 7,952 | the same | typical 7.8; slowest 64 | The destination's lock 36%, placing 7%, unexplained 52% | Waiting for others: many small pieces, each with turns at that lock |
| of big-database | p99 8.0 ms, of 8,556 | about 3.8: a bare server in this lab | typical 4.3; slowest 13 | The source's lock 42%, other faults 13%, unexplained 25% | Waiting for others, at the source's lock |
| of thin-storm | p99 7.6 ms, of 6,247 | 3.8, likewise | typical 4.0; slowest 9.5 | Other faults 28%, locks 19%, a core 19%, unexplained 28%. The link idled 36% of postcopy | The same |
| of crowd | p99 48 ms, of 9,967 | 27: 300 vCPUs times what a page lacks, on the wire | typical 29; slowest 101 | Other faults 97%. The link was 98% busy | More work: the hottest pages lack the most |
| **The pause** of full-size | 40, 43, 41 ms | under 5: that of a small VM | | The scan 24 to 37%, the log 17 to 28%, the rest of memory 19 to 44% | The scan and the log grow with the VM's size |
| **A move** of full-size | 33.6, 34.4, 33.6 s | 12 s: reading 824 GB at the 69 GB/s of eight cores | first pass 28 s, later passes 5 to 6, postcopy 0.2 | The link was busy 28%, and waited for comparing 70%. The agents used 8.4 and 4.9 cores | Computing: the first pass reads zeros at 29 GB/s. A VM that is full would need 264 s on the wire |
| of big-database, 48 GiB | 27.2 s | 16.5 s: once over 25 Gbit | two passes 21 s, later ones 5, postcopy 0.7 | The link was busy 91% | More work: 73 GB were sent, since the guest rewrites them |
| of fast-busy-2m, 24 GiB | 4.9 s | 2.1 s: once over 100 Gbit | zeroing 0.7 s, postcopy 4.1 | Busy 50%, TLS and sockets 19%, comparing 14%, other lanes 12% | Computing, on 6.2 and 6.0 cores |
| **A drain** of ten VMs, fast-drain | 6.5 s\* | 2.0 s: 23 GiB over 100 Gbit | 4.5 s, 6.0 s, 6.5 s | Busy 30 to 39%, comparing 41 to 44%, TLS 7 to 9%, a core 6 to 8% | Waiting for others: small VMs wait their turn on six cores that are full |
| **A rollout** over 8,000 hosts | 16.1 h | 11.5 h: 20 hosts after one another in each of a cell's 25 places, at 34.5 minutes each | closed to arrivals: 8.3, 13.2, 15.5 h. Granted a reboot: 8.6, 13.5, 15.8. Back: 8.9, 13.8, 16.1 | A host of the first 90% waited 451 minutes for its turn, sent for 18, waited 0.5 between moves and 1 for the grant, and rebooted for 15 | Waiting for others. The last tenth took no longer once their turn came. On average 18.6 of the 25 places were in use |

The rollout's limit takes the moves as the benchmark models them, at 1.5 times their wire time, and leaves out that a host can only be emptied into
patched memory that is spare. Its planners and etcd were killed three times, which at 250 times life's speed costs the cells that are hit about 0.7 h each time.

**What follows from it.**
- Faults mostly wait for locks and for each other while the link idles, so their coordination has to change: a direct path at the source, and fewer turns at the destination.
- The pause is busy with work that grows with the VM, so it needs less to do.
- At 100 Gbit the cores are full, so each byte has to cost less.
- The rollout is within 1.4 times its limit, and gets no work on speed.

**Found at this size.** The fleet's benchmark first failed after five minutes, with etcd at its quota of 2 GiB. It compacted once an hour of real time,
which is 250 hours of the fleet's. With that scaled to 15 s the database peaked at 1,058 MiB, over 88,415 writes. [An earlier run](fleet-evidence.md#the-benchmark) had 21,709,
and [the claims that are stored for each move](fleet-evidence.md#why-the-writes-quadrupled) make the difference.
