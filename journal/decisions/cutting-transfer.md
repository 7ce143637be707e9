# Cutting the source's transfer by subject

**Problem.** The work on storms and on 100 Gbit changes precopy, the fault path, the link's control and batching at once. Its two
prototypes both edited `sender.cc` and `compare_queue.cc`, and the one for storms put four more policies into `BlockTable`, which also
decides what is safe to settle unread. A piece that was taken and not yet sent could wait in six places, each with its own way
back, and every caller had to remember all of them. The simulator ran a hand copy of the deltas. 50 of its 77 planted bugs matched the
text of these very files.

**Choice.** Restructure first, and change no behaviour.

| was | lines of its `.cc` | is |
| --- | --- | --- |
| `BlockTable` | 353 | `BlockTable` (183) has what must be right. `Sweep` (155) has the order of a pass, and `Omissions` (98) what is aside, hot or deferred |
| `Sender`, two `CompareQueue`s, two `TagQueue`s | 767 | `Sender` (310) drives lanes. `Supply` (55) is where pieces come from and return to, `Staging` (192) the one queue, `Batcher` (174) its policy, `Flights` (143) what is sent, and `framing.cc` (57) its frames |
| `Source` | 791 | `Source` (630), `Precopy` (205) and `WriteTracking` (38) |

So the code grew by about a fifth. The design review had expected it to shrink, but that counted on one rule for ending precopy, which is a change of behaviour and is not part of this.

## How we know that nothing changed
The table of figures stayed identical. It has only two seeds of each scenario and few mishaps, so after each step the old and the new
simulator also played the same fresh seeds of all twelve families, 480 to 1,920 each time. A seed's count of events
depends on every wake and every frame, and the sums were equal in every family. That takes seconds, and is the check to use for a change that should only move code.

One difference is known. If a VMM changes its ledger between two looks of `FaultScheduler`, the piece that is put back no longer
rewinds the sweep. Its page stays open, so it is taken again anyway.

## The one queue
None of these was timed. They were weighed by what runs under the lock that faults wait for.

| option | why or why not |
| --- | --- |
| One list of pieces | 64 batches of 64 pieces may wait for tags on each channel. Taking from the front of a vector would move 300 KB, and a linked list would be searched piece by piece |
| Keep the queues, behind one `take_back` | The least change, but a seventh place could again be forgotten |
| **One list of small entries, each a step and a slot that holds a batch** | Chosen. A change of step copies nothing, and a search passes over whole batches |

- What a lane has in hand is in the queue too, though it may be a clean range or a part of the VM's state. Leaving it with the lane would have kept a second way back.
- A batch that the pool is comparing can lose single pieces. Pieces used to have a serial each for that. They are disjoint and keep their order, so chunk and blocks now tell them apart.
- Unreadable pieces share their slots, 64 to one. A slot is nearly 4 KB, and all of a VM may be unreadable. A bound on them was dropped: the sweep would then never get past one poisoned page of 1 GiB.

## Planted bugs
| option | cost |
| --- | --- |
| Copies of files with words replaced, as it was | 82 compilations and 77 programs, and a broken test at most edits |
| An enum of all bugs in a header | Each new bug rebuilds the core |
| **`PF_BUG(name)`, false unless a header of the simulator says otherwise** | The core, the deltas and the driver are compiled twice, and there is one more program |

A name is only text, so a test holds the points against the list. Assertions used to be off in the spoiled file alone, and are now off
in all of the planted program. Another test shows that it passes without a bug. The first three failing seeds of each bug, 213 in all, were replayed on the former
programs, and each gave the same message.

## The deltas in the simulator
A simulated block is one byte, so that 768 GiB fit. In the family `deltas`, each value of that byte stands for 4 KiB of real bytes, which are
laid out whenever the shipped `Differ` or `Patcher` needs them, and recognised afterwards. Each bit of the byte is one way in which a block changes. One of them changes a slice and keeps its tag, so mismatches are common.

The other families keep the stand-in. Real patches have other sizes, so every seed in `seeds.txt` would have come to play something else, and the scenarios would hash hundreds of GiB.
40,000 fresh seeds of the family found no bug in the product.

Wrong guesses:
- The first bug planted in `Differ` never stored a fingerprint. The simulator did not catch it, and was right: such a block never compares equal, and is only sent again. A fingerprint that is stored once and then goes stale is caught at once.
- A seed took 100 ms, and hashing was the suspect. It was `std::ranges::copy` of a span of bytes. With `memcpy` a seed takes 12 ms.
