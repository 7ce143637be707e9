# Watching a migration without slowing it

**Problem.** Metrics and reports want the same facts about faults, and those arise under the lock that every fault
needs.

**Options.** Call the metrics library on the fault's path, or only count there and do the rest on another thread.

**Choice.** The core only counts. An `Observer` thread copies the counters out and does the sums. A small HTTP server of
our own serves them, and each side sends its figures to the other as it goes.

## Where the counting happens
The core counts in fixed memory: a histogram, the stall of each thread, and the outages of the link. One `Observer`
thread for each migration copies that out every 20 ms, and does the rest outside the lock. Calling prometheus-cpp from
the fault path was ruled out, because its histograms take a mutex that a scrape takes too. The observer is realtime
while it holds a lock, since an ordinary thread could lose its core just then. A scrape takes the lock only as
`pageferry list` does.

| cost, on crowded cores | with 8 threads waiting | with 300 |
| --- | --- | --- |
| Counting stall, for each fault (best of 200 runs, warm caches) | 16 ns | 248 ns |
| The copy under the lock (best of 2,000) | 120 ns | 240 ns |

One turn of the observer took about 170 us in a real migration, or 0.9% of a core. That is too long to keep a
connection's thread off a core, so the observer gives up its priority for the sums and the disk. In 5 s of an idle agent
that had been scraped, only gRPC's threads woke.

## Serving HTTP
| option | idle | time to stop | remark |
| --- | --- | --- | --- |
| prometheus-cpp's `Exposer` | 5 wakeups in 4 s | 0.98 s | A slow stop matters: guests in postcopy are frozen from an agent's stop until the next one starts |
| cpp-httplib 0.11 | not measured | | We know of no way to bound its queue of connections, and this process must not run out of descriptors |
| 100 lines on our `Listener` | none | at once | Chosen. One caller at a time, with at most 8 KiB and 2 s each |

prometheus-cpp still keeps the registry and writes the format.

## A report needs both sides' figures
Asking the peer when a report is wanted would fail just when it matters: a drained source has been rebooted, and a
destination does not know its source's port. So each side sends its half in `Status` frames as it goes, as a protobuf
that the wire format and the core never look into.

## Wrong at first
- The source plotted the destination's stall against the time at which it heard of it. After an outage it showed 12.3
  vCPUs waiting, in a VM of 7. Samples now carry the time at which they were counted.
- The counter of bytes ran a few KiB past the figure in `status`, in one run of four with an outage. The destination was
  counting frames that came after the end, which it drops.
- Trying the runbook showed that `status` hid what a cancelled destination still waits for, and that a migration whose
  VMM never returns shows as `prepare`, which no alert covered.
