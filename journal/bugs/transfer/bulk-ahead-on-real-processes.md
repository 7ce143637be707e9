# On real processes a fault can find more bulk ahead of it than the bound

**Open.** No cure was tried: this round had no time for work on speed.

Found by the benchmarks, and measured by the audit on 32 quiet cores, at 95c73a8. The bound of 512 KiB held at p99 in all 51 runs. At a run's worst moment there were up to 1,460 KiB in lone-fault-2m, and 2,479 in slow-link. [On 8ef37a1](../../measurements/cost-of-the-cures.md#the-missed-promises) there were up to 779 and 2,270.

**Cause,** by reading. A thread that is late between its turn and its write adds its frame to those of the lanes that came after it. In slow-link, the link also drops to 9 Gbit, and that takes a moment to find.
[The causes that the simulator showed](bulk-ahead-of-a-fault.md) are mended.

**What is left to try.** A lane could look at the clock just before it writes, and give up a turn that has gone stale. A thread that is stopped inside `send` cannot be helped.

**Test.** `test_a_fault_never_finds_more_bulk_ahead_than_the_bound` is expected to fail. To make that certain it also lets a link of 2 Gbit and 5 ms fall to 0.1 Gbit, which gave 2,464 to 3,153 KiB in eight trials.
Planting the lateness did not serve: with every large write held for up to 10 ms, the worst moment was 331 to 794 KiB, and over the bound in only 9 of 18 runs. So late threads may explain less than we thought.
