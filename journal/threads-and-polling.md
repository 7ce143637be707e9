# Threads: blocking or polling, and at what priority

Each lane is a thread that blocks. The link has only about 100 µs of bulk queued, so a thread that
wakes late either idles the link or delays a fault.

The rivals are in commit 9e88322, chosen with `--set trial.KEY=VALUE`. Commit 1dc28ae, "Remove the
rival designs that lost", took them out.
The machine was a 32-core AMD EPYC (family 25, no AVX-512; Linux 6.18) that ran nothing else.

## The options (`realtime`, `poll_us`, `pollers`)
Four runs of short-busy each, at commit 69e7fe5. Cores are those of the source and the destination.

| option | p50 ms | p99 ms | busy % | cores |
| --- | --- | --- | --- | --- |
| **blocking, all lanes `SCHED_FIFO`** | 1.81, 1.76, 1.76, 1.77 | 4.31, 3.10, 3.19, 2.97 | 96.2, 98.0, 97.9, 97.5 | 3.3 to 3.5, 2.9 to 3.0 |
| only urgent lanes realtime, others nice -20 | 2.11, 1.83, 1.85, 1.86 | 4.22, 3.40, 3.62, 3.12 | 83.2, 86.4, 86.3, 83.9 | |
| none realtime | 2.30, 2.13, 2.36, 2.31 | 4.99, 4.40, 4.74, 4.57 | 85.9, 88.3, 84.7, 86.4 | |
| lead lane and fault thread poll for 3 ms before sleeping | 1.72, 1.67, 1.70, 1.73 | 3.24, 3.17, 3.06, 3.03 | 95.6, 98.1, 97.8, 96.1 | 3.8 to 4.1, 3.9 to 4.0 |
| all lanes poll for 100 µs | 1.80, 1.85, 1.78, 1.77 | 3.47, 3.59, 3.44, 3.24 | 96.9, 98.0, 98.9, 98.7 | 4.5 to 4.6, 4.0 to 4.2 |

io_uring was not built, so we have no figure for it.

## The choice
Blocking threads, all realtime. Polling on the fault's path took about 0.07 ms off the median, but
did nothing clear for p99, and cost half a core at the source and a whole one at the destination.
Polling everywhere cost more, and its p99 was mostly worse.

## How many lanes
Comparing fingerprints needs more cores than filling the link does.

| | light-storm-2m, slowest | light-1g, slowest | database-2m, total |
| --- | --- | --- | --- |
| the baseline commit: 4 urgent and 3 bulk lanes | 71 ms | 464 ms | 20.2 s |
| **8 and 6 lanes**, and comparing live memory before copying | 35.6 ms | 127 ms | 12.0 s |

The two changes were not measured apart.

## Which lanes work
A trace showed a lone fault spread over all eight urgent lanes, one chunk each. Every lane that woke,
for whatever reason, took work, and called another before anything had been sent. So the fault
waited for sixteen threads. Now three lanes work, and one more is called only by a frame that leaves
the link short. That took the wake-ups of a run of short-busy from 131,000 to 108,000.

That cost 1 GiB faults, which lose every moment in which the link idles: three or four lanes only just
fill it on that machine. So a long page now calls for help until much more is queued. Six runs each of
lone-fault-1g, in turns, on two machines of that kind:

| help is called below | slowest fault, ms: one machine | the other | within 348.6 |
| --- | --- | --- | --- |
| 200 µs, as for any page | 348.7 to 430.5 | | 0 of 6 |
| 1 ms | 348.1 to 361.1, and once 450.9 | 345.9 to 357.0 | 1 of 6, 4 of 6 |
| **2 ms**, which is every lane | | 345.7 to 349.0 | 5 of 6 |

The last costs the source about 0.7 cores more. The run of 450.9 ms was not traced.

When faults do need all the urgent lanes, they are bound by memory and not by the link. Bulk then
keeps to one lane. Three runs each:

| slowest fault, ms | light-storm-2m | light-1g |
| --- | --- | --- |
| bulk keeps its six lanes | 35.2, 33.9, 30.8 | 170 to 223 (five runs, with GHASH) |
| **bulk yields** | 19.8, 22.5, 20.2 | 143, 129, 108 |

## Rescuing a stuck frame sooner
A frame that a vCPU waits for is sent again about 2 ms after it was due, or 3 to 4 ms on a noisy
host. In traces of such a host the second copy sometimes won by 1 to 3 ms. So we tried TCP's RACK
rule: a frame is stuck as soon as one that was sent 0.4 ms later has been acknowledged. Over twelve
runs of short-busy each, the median p99 was 3.09 ms with it and 3.14 ms without. With sleeping cores
it was 3.32 and 3.29. Most slow faults are of moments when every lane is late. The rule is in the
commit "Rescue a frame as soon as a much later one has overtaken it", and the next commit removes it.

## Wrong guesses
- That only urgent lanes need priority. Without it bulk misses its turns, and 14 to 17% of the link is idle.
- That spare lanes are free. Simply having more cost 0.6 cores (2.7 against 2.1), until they joined in
  only while the link is short of frames.
- That a realtime thread is never held up. Linux stops such threads for 50 ms once they have had 95%
  of a core for a second, which we saw once in a pass that only compared. Lanes now take short breaks.
