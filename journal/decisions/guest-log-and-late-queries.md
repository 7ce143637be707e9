# The stand-in guest's dirty log, and its count of late queries

**Problem.** The lab's stand-in guest is a process whose threads pose as vCPUs. It has no page tables to trap with, yet
its dirty log must be exact, or a lost write would be blamed on the migration. It also has to count the queries that a
migration made late.

**Options.** It could mark a block dirty before the write, or after it. It could count late queries as those due less
those on time, or directly.

**Choice.** It marks after the write, behind a memory fence, and counts late queries directly.

## The log
- **A mark before the write** can be read and cleared (*collected*), and the block copied, before the write lands. KVM
  is safe from that because collecting write-protects the page again. A thread that is already writing is not.
- **A mark after the write** is skipped when the bit is set already, which is most of the time. The load of that bit may
  then overtake the write, so a fence stands between them.

The first test of that race wrote one word, and without the fence it failed in one run of three. It now writes 64 cache
lines that the other core holds. Without the fence it failed in six runs of six, with 294 to 2,590 lost writes in
300 ms. With it, ten runs of ten passed.

A log that is off has all its bits set, so writers need no flag, and starting it is the same race as collecting. A VM
that offers no log pays one branch.

## Late queries
Subtracting those on time from those due would wrongly count a query as late whenever it finished before its vCPU had
seen the migration start, and would count those in flight at the report. So a vCPU counts the queries that it finishes
late and the bursts that it misses, and publishes when its next is due. The report adds what has been due for over 20 ms
since then, from the seeded schedule. The runner waits 1.02 s after the end, so that the last query of that second has
had its 20 ms.

## What the tests of the log found
| finding | cure |
| --- | --- |
| `--verify` counted 0 for a missed block that the destination read while loading, because it was hashed before the scan of the paused VM had called it clean | Count when both are known, in either order |
| A VM whose log could not start fell back to the kernel's tracking, but only its mapped pages could be proved clean: 1,378 blocks of about 2,048 | The library maps them when the start fails |
| A `collect` that hung in precopy held the move up with no word in the status | The status names it |

To see that the checks can fail, four bugs were planted. With a failed `collect` ignored, and writes from before a late
start forgotten, 5 of the 7 tests of those cases failed, and 3 of 10 episodes of `./dev chaos`. The `source` fuzzer
found each of the other two within a minute: the last collection left out, and a block called clean before the paused VM
was scanned.
