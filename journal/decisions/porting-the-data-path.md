# The faster data path comes back on top of the cures

**Problem.** The speed work of ce7750df..78979d0c had been [held back](held-back-work.md) while the known bugs were fixed. Meanwhile version 9 of the wire was frozen,
and many of the files that it changes had been mended for other reasons. A merge would also have brought back features that undo cures.

**Choice.** Its 53 commits on the data path were picked in order, and folded into seven steps that each build. In a trial on b1b81e6d 41 were clean, and 12 conflicted, in 28 files.
The figures on the pages below are those of their own commits. The port itself was not timed.

| step | pages | what had to change |
| --- | --- | --- |
| Storms, and the watch of writers | [fault-storms](fault-storms.md), [storm-locks](storm-locks.md), [needless-storm](needless-storm.md) | A lane already read only 32 frames at a time. It gained the shared turn at the lock |
| Sixteen userfaultfds | [fault-storms](fault-storms.md) | `Striped` is type 25, since three later messages have taken 22 to 24 |
| Batches by time | [batches-by-time](batches-by-time.md), [one-read](one-read.md), [short-of-cores](short-of-cores.md) | The large frames are of version 10, and go only to a peer that has said so |
| Our own TLS records | [own-tls-records](own-tls-records.md) | The session is freed after the handshake, so the peer's chain is hashed first, for revocation |
| What precopy leaves | [what-is-left](what-is-left.md), [one-rule](one-rule.md), [huge-tmpfs](huge-tmpfs.md) | |
| The log's start | [when-the-log-starts](when-the-log-starts.md) | It stands alone, so that it can be timed |
| Turns | [turns](turns.md) | The new fields of `Status` are of version 10. A peer of 9 takes no turns |

ba60ca51, cc7c63a6 and 4cb75105, which give a lane that was held up a new turn, stay out: they had gained nothing on real processes. So does the excuse for a bulk lane that has caught up, which lets a flood keep its priority.
Verdicts, more kinds of devices, unknown QEMUs and drains through Nova are not part of this. As they stand they would send memory in the clear, believe logs that miss writes, and undo a deadline's cut of the back-off.

## What merged cleanly and was wrong
| trap | how it was found | what was done |
| --- | --- | --- |
| After a rollback, b1b81e6d's agent heard one userfaultfd of sixteen | Measured: with 128 MiB at 0.1 Gbit the slowest fault took 10,317 ms, against 15. Memory was right, so the tests of releases passed | See [the stripes](../../docs/vmm.md) |
| A move that awaits its turn fills `waiting_for`, which the planner took for trouble. A deadline then hurried every such move | By reading | The planner asks `is_in_trouble`. `LateDeadline` tests it |
| The flag for that wait stayed set where the agent put real trouble into the text, and hid it from the alert | By reading. | A summary keeps the two waits apart, and `StatusWriter` chooses |
| Scattered faults travel as `Patches`, but only `Chunk`s excused a lane from the guard against floods | By reading. One run of small-page-storm had no demotion | Both excuse it, and the simulator checks that |
| A domain that libvirt has paused waited for its turn, and then counted as a light writer | Listed as a known issue in 78979d0c | Its manager allows it any downtime, and that exempts it. No message changes, so running QEMUs gain too |

With large batches, the bound on bulk ahead of a fault is a time: 512 KiB up to 25 Gbit, 1 MiB at 50, and 2 MiB at 100.

## The planner
39ed58a4 cut the moves on a link from 8 to 2, hurried one at a time, and judged a rollout by its guests' stalls in place of `--max-fault-p99`. It merged cleanly with the cure for
[deadlines that hurry all at once](../bugs/fleet/deadline-hurries-all-at-once.md), and broke three of its tests. Its judge [came back later](unattended-rollouts.md). None of these options was timed.

| question | chosen | left out |
| --- | --- | --- |
| How many does a deadline hurry? | As many as fill the link, which is the count that an agent lets copy. The furthest go first, since a move that waits has sent nothing | One at a time leaves the link idle between two |
| How many does the planner start? | Still 8, and 2 big ones. The agent decides which copy, and the rest are ready | 2 and 1. A move holds its room from when it is planned, so that frees none, and small VMs would wait for each other's set-up. It does shorten a manager's wait, so an operator may set it |
| What pauses a rollout? | `--max-fault-p99`, as documented | A judge by stalls. It replaced that limit by setting it to an hour. Beside the limit it could only pause more, and for an older agent it guesses that one vCPU had all faults |

**A wrong guess** was that a pick without conflicts needs no thought. Conflicts showed none of the traps above.
