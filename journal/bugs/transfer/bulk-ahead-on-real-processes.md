# On real processes a fault can find more bulk ahead of it than the bound

**Partly fixed.** A late thread no longer adds to the queue: bulk passes [a gate at each write](../../decisions/write-gate.md), which the simulator's family `preempted` checks. A link that stalls or slows still gets a window of bulk.
The rest of this page is from before that cure.

Found by the benchmarks, and measured by the audit on 32 quiet cores, at 95c73a8. The bound of 512 KiB held at p99 in all 51 runs. At a run's worst moment there were up to 1,460 KiB in lone-fault-2m, and 2,479 in slow-link. [On 8ef37a1](../../measurements/cost-of-the-cures.md#the-missed-promises) there were up to 779 and 2,270.

**Cause,** by reading. A thread that is late between its turn and its write adds its frame to those of the lanes that came after it. In slow-link, the link also drops to 9 Gbit, and that takes a moment to find.
[The causes that the simulator showed](bulk-ahead-of-a-fault.md) are mended.

**What is left to try.** A lane could look at the clock just before it writes, and give up a turn that has gone stale. A thread that is stopped inside `send` cannot be helped.

**Test.** `test_a_fault_never_finds_more_bulk_ahead_than_the_bound` is expected to fail. To make that certain it also lets a link of 2 Gbit and 5 ms fall to 0.1 Gbit, which gave 2,464 to 3,153 KiB in eight trials.
Planting the lateness did not serve: with every large write held for up to 10 ms, the worst moment was 331 to 794 KiB, and over the bound in only 9 of 18 runs. So late threads may explain less than we thought.

## An attempt in 78979d0c, which is not merged
A lane writes bulk in slices of 64 KiB. If one has taken over three times as long as usual, and the batch is behind the link's schedule, it is booked again (`SendLane::wait_if_held_up`).
Lanes that were held up together so go on one after another, and behind any fault. A lane waits for half a heartbeat at most, and the bulk of a VM that stays paused for it does not wait.

The simulator's family `preempted` holds up all lanes between their turn and their write.

| | seeds that break the bound |
| --- | --- |
| As it was | 17 of 20, with up to 1,025 KiB at 25 Gbit and 3,735 at 100 |
| A new turn only once the whole slot has passed, and after 150 µs | 12 of 32 |
| A new turn for any lateness, after 60 µs, with a wait of at most 3 ms | 10 of 200. Two faults at 10 Gbit outlast that wait |
| The same, with half a heartbeat | 1 of 1,500, which was held up for 45 µs |
| **The same, after 10 µs more than three usual slices** | 0 of 2,500 |

A fixed limit would also book every slice again on a slow processor. A slice takes next to no time in those seeds. On a real one, a hold-up of under about 0.1 ms goes unseen.

**On real processes no gain was shown.** In busy-2m with 6 GiB, the worst moment had 488 to 717 KiB in six runs without the fix, and 339 to 1,380 in eight with it. The medians were 632 and 560.
The emulator itself read 1 to 8 ms late at its worst in every run, which can put a whole window into its queue at once. The fix cost no CPU time, and left the link as full.

**What cannot be fixed.** A thread that is stopped inside `send` adds what that call carries. A link that stalls or slows down is sent a round trip of bulk before any report can show it.
That was slow-link's 2.2 MiB, by reading. Only priority in the network helps there.

## A later look, which changed nothing
**Bytes that a socket has not taken.** A review suspected that they pass the gate uncounted when a stopped destination reads again. We stopped one for 100 ms in precopy at a nominal 25 Gbit, six times with buffers of 4 MiB and six with the kernel's default. No bulk lane had an unsent byte in its socket, so none had any behind it either.
By reading, the window and the rule that an overdue lane gets nothing more keep what is in flight within the peer's buffers. That was on crowded cores, where the link was not full.
Counting those bytes would not be enough anyway. A lane holds some back only when its socket is full, and the kernel then sends more than the bound at the peer's word.

**`drain`.** Two runs on 20 cores of a shared machine had 1,063 and 1,679 KiB at their worst, and were over the bound in 3 and 8 separate milliseconds. All of those lay in a postcopy, the earliest 10 ms after its pause, so precopy's long frames were not the cause.
The emulator read up to 7 and 10 ms late in those runs, so they cannot tell the agent from the lab. The 518 to 668 KiB of a quiet machine remain untraced. The link's `series` gives the millisecond of each such sample, which is where to begin.
