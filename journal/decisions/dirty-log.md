# The VMM's dirty log

> **Partly replaced.** The log is now on [from the first pass](log-from-the-start.md), and memory that is always rewritten is now found [by sampling](precopy-order.md).

**Problem.** Our own write tracking sees whole huge pages, and a database dirties them all. So every pass, and postcopy
too, had to hash all of memory to find the changes, and the database stood still meanwhile.

**Options.** Every VMM keeps a log of written 4 KiB blocks, which we can take. But the guest pays for it: each block
whose bit we *collect* (read and clear) traps at its next write. So the log can be on from the start or only later, and
we can collect all of it or a part.

**Choice.** The log comes on with the second pass. Memory that is always rewritten is never collected. After the pause
the whole log is read at once. [short-passes](short-passes.md) tells how precopy ends.

Figures are from a 32-core EPYC VM whose host had other tenants. Scenarios ran with TLS, SQLite without, and none with
page lending. [docs/performance.md](../../docs/performance.md) has those of the final code.

## Before
Commit 20af577, which has the new benchmarks and the old mover. Three runs of the first two, one of the rest. *Late* is
the seconds' worth of queries that were slow. For SQLite, *outage* is the time under a tenth of normal throughput,
*slow* is the time under half, and *lost* is the work lost, in seconds of normal throughput.

| | fault p99 ms | stall s | late s | postcopy s | total s |
| --- | --- | --- | --- | --- | --- |
| logged-database-2m | 7.4 to 8.3 | 40 to 42 | 1.2 to 1.4 | 1.2 | 10.7 to 11.0 |
| big-database | 38 to 40 | 643 to 705 | 2.4 to 2.7 | 2.2 to 2.5 | 29.1 to 29.7 |
| small-updates | 30 | 199 | 3.4 | 3.1 | 18.7 |
| outrun | 22 | 93 | 2.8 | 2.6 | 11.6 |
| logged-database-1g (a busy host) | 727 | 49 | 2.6 | 1.4 | 13.5 |

| SQLite | outage s | slow s | lost s | fault p99 ms | total s | throughput in precopy |
| --- | --- | --- | --- | --- | --- | --- |
| uniform-2m | 1.33 | 2.21 | 3.66 | 4.7 | 7.8 | 67% |
| skewed-2m | 0.41 | 1.86 | 2.68 | 1.5 | 6.6 | 64% |
| skewed-1g (a busy host) | 1.02 | 1.07 | 2.48 | 674 | 14.6 | 90% |

## What makes it safe
- The VMM sets bits in a bitmap that it shares with the agent, and only the agent's scan clears them. So no bit is lost
  if the VMM's reply is lost, or if the pause comes during a collection.
- A collection that fails turns the log off inside our library in the VMM, so no later one can succeed.
- The last collection covers all memory before any block is called clean. If it went range by range, a failure in a late
  range would come after early ones had been made final.
- A restarted agent starts the log anew, and trusts nothing from before.
- After the pause the agent waits for the log for a second at most. It has the device state by then, and can hash memory
  without the VMM's help.

## When the log is on
With the log off in the first pass, the second has to hash all memory, but does so while it sends. One run each, on
commit 26f2020:

| SQLite | log from | outage s | slow s | lost s | throughput in precopy | total s |
| --- | --- | --- | --- | --- | --- | --- |
| uniform-2m | the start | 0.13 | 6.59 | 4.98 | 42% | 8.4 |
| | the second pass | 0.17 | 4.95 | 5.09 | 50% | 9.8 |
| skewed-2m | the start | 0.16 | 1.87 | 2.90 | 55% | 6.0 |
| | the second pass | 0.08 | 2.34 | 2.55 | 63% | 6.7 |
| skewed-1g | the start | 0.15 | 1.93 | 2.97 | 60% | 6.5 |
| | the second pass | 0.27 | 1.87 | 2.90 | 63% | 6.4 |

The work lost is the same within the noise, and the guest runs faster in precopy in all three. We chose the second pass,
because at 768 GiB the first takes four minutes. Both ways are in the code: a first pass shorter than
`migration.long_first_pass` is logged, and so is one on small pages or with a fixed number of passes.

The price is that the log no longer slows the guest in the first pass. Under the uniform load the second pass then sends
about three quarters of what the first did, which is just where precopy gives up. So some runs go on and nearly
converge, as above, and some switch over at once: outage 0.85 s, slow 2.63, lost 3.57. We did not force the first
outcome, since it comes of slowing the guest, which the default must not do on purpose.

## The wrong guess: that a short postcopy means few late queries
The first build cut logged-database-2m's stall from 40 s to 0.3, and *raised* its late queries from 1.3 s to between 1.8
and 2.5. They were late in precopy. The two vCPUs that write the database's own write-ahead log rewrite 2 GiB a second,
and each collection made every block of it trap again. They fell behind and stayed behind, for memory that was going to
be left for postcopy anyway.

| way to spare them | why not, or why |
| --- | --- |
| Stop collecting once that memory is known to be left for postcopy | It is known only after the second pass, and one round of traps is already too many |
| Leave the log off for two passes | A VM that outruns the link is then sent once more for nothing, and an idle one is hashed twice |
| Hash a sample of each 2 MiB before collecting | Chosen. 8 blocks are enough to rule most ranges out. If 64 have all changed, the range counts as always rewritten, and is not collected |

Only the last was built. Late queries fell to 0.015 to 0.09 s on a fairly quiet host. The log of the lab's stand-in
guest had to change too: it began with every bit clear, so turning it on made every block trap. KVM's, as QEMU uses it,
begins with every bit set, and the benchmarks' now does the same. Under a VMM whose log begins clear, such a writer
still pays one round of traps.

## Telling the destination what is clean
The bitmaps of clean blocks now go on the urgent connections, ahead of pages, and the handover waits for them. Otherwise
all vCPUs would ask for pages that are already there. [huge-thin-vm](huge-thin-vm.md) tells why a VM of small pages does
not wait.

Retransmitting an overdue bitmap was tried, and dropped: a test that holds those frames back saw them block one
connection after another. A vCPU that needs a page asks for it in any case, so instead the handover waits only for a
bounded time.
