# Threads: blocking or polling, and at what priority

> **Partly replaced.** [A pool of threads](hash-pool.md) now does most of the hashing, and the rule that bulk gives up
> its lanes to faults has gone. There are now [two priorities](priorities.md).

**Problem.** Each TCP connection of a migration (a *lane*) has a thread at either end. The link has only about 100 µs of
background data (*bulk*) queued, so a thread that wakes late either idles the link or delays a fault.

**Options.** Threads can block or poll, and run at ordinary or real-time priority.

**Choice.** They block, and all have real-time priority. Polling cost more CPU and did nothing clear for the fault p99.
The page also tells how many lanes there are, and why most stay idle until the link needs them.

## The options (`realtime`, `poll_us`, `pollers`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

Four runs of short-busy each, at commit 69e7fe5. Cores are those of the source and the destination.

| option | p50 ms | p99 ms | busy % | cores |
| --- | --- | --- | --- | --- |
| **blocking, all lanes `SCHED_FIFO`** | 1.81, 1.76, 1.76, 1.77 | 4.31, 3.10, 3.19, 2.97 | 96.2, 98.0, 97.9, 97.5 | 3.3 to 3.5, 2.9 to 3.0 |
| only urgent lanes realtime, others nice -20 | 2.11, 1.83, 1.85, 1.86 | 4.22, 3.40, 3.62, 3.12 | 83.2, 86.4, 86.3, 83.9 | |
| none realtime | 2.30, 2.13, 2.36, 2.31 | 4.99, 4.40, 4.74, 4.57 | 85.9, 88.3, 84.7, 86.4 | |
| one lane and the fault thread poll for 3 ms before sleeping | 1.72, 1.67, 1.70, 1.73 | 3.24, 3.17, 3.06, 3.03 | 95.6, 98.1, 97.8, 96.1 | 3.8 to 4.1, 3.9 to 4.0 |
| all lanes poll for 100 µs | 1.80, 1.85, 1.78, 1.77 | 3.47, 3.59, 3.44, 3.24 | 96.9, 98.0, 98.9, 98.7 | 4.5 to 4.6, 4.0 to 4.2 |

io_uring was not built, so we have no figure for it.

Polling on the fault's path took about 0.07 ms off the median, but did nothing clear for p99, and cost half a core at
the source and a whole one at the destination. Polling everywhere cost more, and its p99 was mostly worse.

## How many lanes
Hashing memory to find what has changed needs more cores than filling the link does.

| | light-storm-2m, slowest | light-1g, slowest | database-2m, total |
| --- | --- | --- | --- |
| the baseline commit: 4 urgent and 3 bulk lanes | 71 ms | 464 ms | 20.2 s |
| **8 and 6 lanes**, and hashing memory in place before copying it | 35.6 ms | 127 ms | 12.0 s |

The two changes were not measured apart.

## Which lanes work
A trace showed a lone fault spread over all eight urgent lanes, one chunk each. Every lane that woke, for whatever
reason, took work, and woke another before anything had been sent. So the fault waited for sixteen threads. Now three
lanes work, and one more is woken only when a frame has been sent and too little is queued for the link even so. That
took the wake-ups of a run of short-busy from 131,000 to 108,000.

It made faults on 1 GiB pages slower, since they lose every moment in which the link idles, and three or four lanes only
just fill it on that machine. So for such a page, more lanes are woken until much more is queued. Six runs each of
lone-fault-1g, in turns, on two machines of that kind:

| another lane is woken if the queue is under | slowest fault, ms: one machine | the other | within the limit of 348.6 ms |
| --- | --- | --- | --- |
| 200 µs, as for any page | 348.7 to 430.5 | | 0 of 6 |
| 1 ms | 348.1 to 361.1, and once 450.9 | 345.9 to 357.0 | 1 of 6, 4 of 6 |
| **2 ms**, which wakes every lane | | 345.7 to 349.0 | 5 of 6 |

The last costs the source about 0.7 cores more. The run of 450.9 ms was not traced.

When faults did need all the urgent lanes, hashing set their pace and not the link, and we took memory bandwidth for the
limit. Bulk then kept to one lane. Three runs each:

| slowest fault, ms | light-storm-2m | light-1g |
| --- | --- | --- |
| bulk keeps its six lanes | 35.2, 33.9, 30.8 | 170 to 223 (five runs, with GHASH) |
| **bulk keeps to one** | 19.8, 22.5, 20.2 | 143, 129, 108 |

## Retransmitting a stuck frame sooner
A frame that a vCPU waits for is sent again about 2 ms after it was due, or 3 to 4 ms on a noisy host. In traces of such
a host the second copy sometimes won by 1 to 3 ms. So we tried TCP's RACK rule: a frame is stuck as soon as one that was
sent 0.4 ms later has been acknowledged. Over twelve runs of short-busy each, the median p99 was 3.09 ms with it and
3.14 ms without. With [idle cores allowed to sleep](sleeping-cores.md) it was 3.32 and 3.29. Most slow faults are of
moments when every lane is late. The rule is in the commit "Rescue a frame as soon as a much later one has overtaken
it", and the next commit removes it.

## Wrong guesses
- That only urgent lanes need priority. Without it bulk misses its turns, and 14 to 17% of the link is idle.
- That spare lanes are free. Simply having more cost 0.6 cores (2.7 against 2.1), until they were woken only while too
  little is queued for the link.
- That a realtime thread is never held up. Linux stops such threads for 50 ms once they have had 95% of a core for a
  second, which we saw once in a pass that only hashed. Lanes now take short breaks.
