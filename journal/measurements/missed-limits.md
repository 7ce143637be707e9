# The limits that were still missed

**Problem.** Each benchmark scenario sets limits: a *must* is a promise, and an *aim* is a goal. At commit 7e6a43a
several aims were missed, and on a busy host some musts were too.

**Options.** For each miss, this page lists what was tried and what stood in the way.

**Choice.** We published the misses. The remedies that we tried for the fault p99 gained too little for what they cost.

> **Older figures.** These are of commit 7e6a43a, with TLS on, before [the hash pool](../decisions/hash-pool.md) and
> [the dirty log](../decisions/dirty-log.md). [docs/performance.md](../../docs/performance.md) has the latest.

## Fault p99: 3 ms on busy-2m and slow-link, 1.4 ms on lone-fault-2m, 2.5 ms on shared-link
The medians are 3.18, 3.18, 2.12 and 3.62 ms. Faults queue behind each other: a trace on the benchmark machine, with
spinning cores, put the p99 of an ideal queue for busy-2m's own arrivals at 2.2 to 2.3 ms. On top of that, each fault
took a near-constant 0.45 ms, made up as follows.

| until the request is read | until the first chunk is begun | the bulk ahead, and encrypting the first 64 KiB | the last decryption |
| --- | --- | --- | --- |
| 0.06 | 0.05 | 0.2 | 0.14 |

That alone puts a lone fault, whose wire time and round trip are 1.07 ms, over 1.4. The other two scenarios were not
traced.

| tried | gain | why it is not used |
| --- | --- | --- |
| [Polling](../decisions/threads-and-polling.md) | 0.07 ms off the median, nothing clear off the p99 | 1.5 more cores |
| [Spinning idle cores](../decisions/sleeping-cores.md) | 0.2 ms off the median, and a p99 of 3.14 against 3.29 | It keeps all 32 cores busy, so it is only a setting |
| [Queuing bulk less far ahead](../replaced/bounding-bulk.md) | At most 0.05 ms | 6% of the link |
| [Sending a part of every page first](../decisions/levelling.md) | 0.3 ms in a model, half of it only because there are more, cheaper faults | 28% more stall |
| [Retransmitting a stuck frame sooner](../decisions/threads-and-polling.md#retransmitting-a-stuck-frame-sooner) | None | Most slow faults are of moments when every connection's thread is late |

## 512 KiB of bulk ahead at the most, and a link that is 97% busy
These pull against each other. The bytes of a late thread join the queue in a clump, and a sender that wakes late cannot
make up its turn without breaking the bound. [One window for the host](../replaced/pacing-in-noise.md) made the clumps smaller:
busy-2m's largest is 521 to 875 KiB, against 870 to 1,660 on 883b0cb. Delaying the pacer's schedule whenever a frame was
written late cut the bulk ahead at p99 from about 350 to 230 KiB. But it left the link 90 to 93% busy instead of 99%,
and was dropped uncommitted.

## Three cores a side
busy-2m takes 4.0 to 4.3 and 3.2 to 3.5. One connection's thread (a *lane*) on that machine needs 250 µs for a chunk,
and AES-GCM is 28% of the source's samples and 37% of the destination's, since the library has no 256-bit VAES code. The
baseline commit (`lab/BASELINE`) stays under three cores with seven lanes against fourteen, but has 91% of the link, and
misses the musts of light-storm-2m and database-2m. Spare lanes already work only while too little is queued for the
link.

## Hashing: a slowest fault of 20 ms on light-storm-2m and 120 ms on light-1g, and database-2m's total time
[A faster hash](../decisions/fingerprints.md#the-hash), and
[bulk that gives up its lanes to faults](../decisions/threads-and-polling.md#which-lanes-work), took the medians from 38.7 and 204 ms
on 883b0cb to 21.7 and 133. Fourteen lanes compare about 31 GB/s together, which looks like the limit of the memory.
([It was not](../decisions/hash-pool.md#wrong-guesses).) The database went from 15.1 to 12.1 s, and missed its limit of 13.7 once.
[Ending precopy a pass sooner](other-workloads.md#the-last-pass-of-precopy) later made that 10.7 s.

## Page lending: a p99 of 2 ms in a storm, and half of the database's operations
The storms' p99 fell from 9 to 4 ms through [less work for each loan](../decisions/page-lending.md#the-storm-on-the-quiet-machine) at
both ends. Their median fault is still 2.0 to 2.5 ms. The database does 45 to 62% of its operations, since a loan ends
one fault where a whole page ends many, and the last lent pages are taken back in one long round.

## Musts on a busy host
The machine is itself a VM. In those five rounds its cores waited 132, 12, 21, 27 and 17 s for its hypervisor to run
them. "Late" is the most by which the link emulator itself delivered late in that run. Runs that met all their musts had
0.3 to 9.0 ms, so lateness alone excuses none of these.

| scenario | round | figure | must | late, ms |
| --- | --- | --- | --- | --- |
| lone-fault-1g | 1, 3 | slowest fault 352.0, 351.5 ms | 348.6 | 2.0, 1.0 |
| storm-2m | 2 | slowest fault 219.9 ms | 215 | 1.1 |
| shared-link | 1 | fault p99 26.9 ms, link 58.6% busy, bulk ahead p99 601 KiB | 5, 90%, 512 | 8.5 |
| shared-link | 3 | link 89.6% busy, bulk ahead p99 532 KiB | 90%, 512 | 8.8 |
| noisy-neighbours | 1 | fault p99 22.7 ms | 5 | 7.9 |
| database-2m | 4 | total 14.1 s | 13.7 | 3.6 |
| stuck-bulk | 1 | fault p99 5.73 ms | 5 | 4.8 |

Four of the eight are of the round in which the host held the machine up most. The baseline missed in 7 of its 14 runs:
light-storm-2m and database-2m every time, and busy-2m once (87.3% busy, and at most 4,033 KiB of bulk ahead).

None of these was traced. None came back in five rounds on commit 85b3b1e, whose host was quieter.
- In the first round the host held the machine's cores up for 132 s, and shared-link, noisy-neighbours and stuck-bulk
  missed their p99, and cut-1g its aim. The host is our guess. It may also be why shared-link missed in the third round,
  with the emulator 8.8 ms late.
- lone-fault-1g has 4.6 ms to spare over the page's wire time and a round trip, so the link must be nearly 99% full
  throughout a fault. Two runs were about 3 ms over. On 883b0cb all five were within it, so spare lanes were suspect:
  [they were a cause](../decisions/threads-and-polling.md#which-lanes-work).
- storm-2m took 219.9 ms once, in the quietest round, and cut-urgent 87.3 ms once.

The stalls of 300 to 500 ms in noisy-neighbours [have not come back](../decisions/zeroing-gigantic-pages.md).
