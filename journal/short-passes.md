# Short passes

**Problem.** A database that dirties memory at four fifths of the link's rate converges, but each pass is only
a little shorter than the last. Precopy used to stop there, with a few hundred milliseconds of bytes left, and
all vCPUs then waited for them page by page. **Options:** serve those faults faster, or go on until the rest
fits in the pause. **Choice:** go on, within a budget, and make short passes as efficient as we can.

Figures are single runs on a 32-core EPYC VM, with TLS and whole pages. Its host was often busy, which shows
at once here: see the last section.

## Why not faster faults
With 300 vCPUs and 220 MiB left, postcopy served about 20,000 faults a second and left the link 40 to 60% idle.
Bulk alone would have needed 90 ms, and the vCPUs stalled for 127 s in all. A profile, on another and busy machine, put the
destination's largest cost in a kernel spinlock. We take that for the userfaultfd's, under which each wake-up walks all waiters,
but took no call stacks. So for a database, a pause that sends the rest is better than a postcopy of the same bytes.
That is why the default of `migration.max_blackout` rose from 20 ms to 30. **It moves waiting from faults into the
blackout**, which for logged-database-2m grew from 3 ms to between 13 and 22.

## What makes passes short
If the guest dirties a share r of what the link carries, and each pass wastes w, passes settle at w / (1 - r).
In big-database r is about 0.85, so a millisecond wasted costs seven.

| step | why |
| --- | --- |
| Pieces of up to 32 chunks travel as one batch | A record is 8 KiB. At one frame, turn and acknowledgement each, the link needs 380,000 a second |
| Scans run ahead by bytes, and cover 1 GiB where little is dirty | A window of 128 MiB holds only 50 µs of sending |
| The log is collected for the next pass while the last drains | The link idled 3 to 5 ms in each pass. That it waited for the VMM's thread is a guess, and this step was not timed by itself |
| A block that two scans in a row found written is left out | It will be written again. Its bytes still count toward the pass |
| Passes that gain little go on, for up to a quarter of the first pass's work | They end on a pass that is nearly the smallest yet, since they vary by more than they gain |

Leaving hot blocks out is the least certain of these. The simulator showed 22 MiB left against 26 for big-database,
and 19 against 26 for logged-database-2m. Real runs with and without it fell on hosts too unlike to compare.

## What is set aside
Memory that is wholly rewritten is left for postcopy, and read ahead of its writer. The test used to be seven
eighths of one chunk. It is now every block of an aligned 2 MiB, so that a database's hot pages do not pass for a log.

The trial that confirms it can be too short for the writer to come round. In the simulator that cost big-database
three more passes with its log in them, so the trial now comes earlier, and a pass that gains little overrules it.

The pause waits until the rest has been *delivered*. At first it waited only until it had been taken, and the
handover overtook it: with 5 MiB on its way, big-database had 278 faults and a p99 of 8.9 ms.

## When the rest does not fit
Pages that lack little go first, in the pause and among faults, and those of several faults share a batch.
This was meant for the Redis client of `./dev bench qemu`, whose p99 it did not clearly change: 8.3 and 12.0 ms
before, 7.2 and 9.4 after.

## Two mistakes
Collecting ahead first took the core's lock twice in one expression, and hung the agent. A test found it. And when the
patience rose from four passes to eight, a unit test's growth per pass was lowered from 1% to 0.5% to keep its limit. That
hid passes that grew without end, which [the audit](audit.md) found.

## What it cannot do
On the final code and a fairly quiet host, logged-database-2m met its musts in 5 runs of 5, and big-database in 1 of 3.
Its other two had a p99 of 44 and 77 ms, which is worse than the 38 to 40 ms before the log, though with a twelfth
of the stall or less. Their passes were not traced. The 112 ms of blackout in one of them is unexplained.

A host that holds the machine up makes the link idle, and passes then settle where the rest no longer fits. With the
link a quarter idle they stayed at 45 to 100 ms, and the fault p99 was 12 to 58 ms. Keeping idle cores awake during
these passes was tried, and showed nothing through the noise. Only fewer bytes will give this a margin.
