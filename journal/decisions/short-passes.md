# Short passes

> **Partly replaced.** What is set aside is now found by sampling, and the pause waits for the rest more readily. See
> [precopy-order](precopy-order.md). Hot blocks are now found [by counts](coldest-first.md).

**Problem.** A database that dirties memory at four fifths of the link's rate converges, but each pass is only a little
shorter than the last. Precopy used to stop there, with a few hundred milliseconds of bytes left, and all vCPUs then
waited for them page by page.

**Options.** Serve those faults faster, or go on with precopy until the rest can be sent while the VM is paused.

**Choice.** Go on, within a budget, and waste as little as we can in each short pass.

Figures are single runs on a 32-core EPYC VM, with TLS and without page lending. Its host was often busy, and these
figures are very sensitive to that: see the last section.

## Why not faster faults
With 300 vCPUs and 220 MiB left, postcopy served about 20,000 faults a second and left the link 40 to 60% idle. Sent in
bulk, those bytes would have needed 90 ms, and the vCPUs stalled for 127 s in all. A profile, on another and busy
machine, put the destination's largest cost in a kernel spinlock. We take that for the userfaultfd's, under which each
wake-up walks all waiters, but took no call stacks. So for a database, a pause that sends the rest is better than a
postcopy of the same bytes. That is why the default of `migration.max_blackout` rose from 20 ms to 30. **It moves
waiting from faults into the blackout**, which for logged-database-2m grew from 3 ms to between 13 and 22.

## What makes passes short
If the guest dirties a share r of what the link carries, and each pass wastes a time w, the length of a pass settles at
w / (1 - r). In big-database r is about 0.85, so a millisecond wasted costs seven.

| step | why |
| --- | --- |
| Pieces of up to 32 chunks travel as one batch | A record is 8 KiB. With a frame, a turn in the scheduler and an acknowledgement for each, filling the link takes 380,000 of them a second |
| Scans for dirty blocks stay ahead of sending by a number of dirty bytes, and cover 1 GiB where little is dirty | A scan of 128 MiB finds only 50 µs of work for the link |
| The log is collected for the next pass while the frames of this one are still in flight | The link idled 3 to 5 ms in each pass. That it waited for the VMM's thread is a guess, and this step was not timed by itself |
| A *hot* block, which two scans in a row found written, is left out | It will be written again. Its bytes still count toward the pass |
| Passes that gain little go on, for up to a quarter of the first pass's work | Their sizes vary by more than they shrink, so precopy ends on one that is nearly the smallest yet |

Leaving hot blocks out is the least certain of these. The simulator showed 22 MiB left against 26 for big-database, and
19 against 26 for logged-database-2m. Real runs with and without it fell on hosts too unlike to compare.

## What is left for postcopy
Memory that is wholly rewritten, such as a database's write-ahead log, is left for postcopy, and prefetched ahead of its
writer. The test for it used to be that seven eighths of one chunk had changed. Now every block of an aligned 2 MiB must
have, so that a database's hot pages do not pass for such a log.

To confirm it, one trial pass leaves that memory out, and we see whether it has been written again. A short pass can end
before the writer has come round. In the simulator that cost big-database three more passes that included its
write-ahead log. So the trial now comes earlier, while passes are long, and after a pass that gains little the memory is
left out whatever the trial said.

The pause waits until the rest has been *delivered*. At first it waited only until the rest had been picked for sending,
and the handover overtook it: with 5 MiB on its way, big-database had 278 faults and a p99 of 8.9 ms.

## When the rest does not fit
Pages that lack little go first, both in the pause and among faults, and the blocks of several faults share a batch.
This was meant for the Redis client of `./dev bench qemu`, whose p99 it did not clearly change: 8.3 and 12.0 ms before,
7.2 and 9.4 after.

## Two mistakes
Collecting ahead first took the core's lock twice in one expression, and hung the agent. A test found it. And when the
number of passes that we wait for a new smallest rose from four to eight, a unit test's growth per pass was lowered from
1% to 0.5% to keep its limit. That hid passes that grew without end, which [the audit](../measurements/audit.md) found.

## What it cannot do
On the final code and a fairly quiet host, logged-database-2m met its required limits in 5 runs of 5, and big-database
in 1 of 3. Its other two had a p99 of 44 and 77 ms, which is worse than the 38 to 40 ms before the log, though with a
twelfth of the stall or less. Their passes were not traced. The 112 ms of blackout in one of them is unexplained.

A hypervisor that holds the machine up makes the link idle, and passes then settle where the rest no longer fits. With
the link a quarter idle they stayed at 45 to 100 ms, and the fault p99 was 12 to 58 ms. Keeping idle cores awake during
these passes was tried, and showed nothing through the noise. Only fewer bytes will give this a margin.
