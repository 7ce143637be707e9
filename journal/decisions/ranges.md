# The pause in ranges

**Problem.** The pause grew with the VM, however little was dirty. At 768 GiB the blackout was [61 to 91 ms](../measurements/first-scorecard.md), against a limit of 50.
About 40 ms went on the last scan, which visited 3.1 million chunks under the lock, and 16 to 33 ms on telling the destination which were clean, with a mask for each.
Every short pass paid for such a scan too, so none could fit the pause.

**Options.** Make each visit cheaper, as [we did before](huge-thin-vm.md). Or keep and tell only what differs from the usual.

**Choice.** The second. With a log and huge pages, only reading the log's bitmap visits every chunk, and that takes no lock.

| step | before | now |
| --- | --- | --- |
| A scan's findings | a mask for each chunk | a list of the chunks that were written |
| Sets of blocks | a mask for each chunk | `BlockSet`, which also has a bit for each chunk, and so passes over 64 in one step |
| Telling what is clean | `CleanBitmap`: 1 GiB, in 32 KiB | `CleanRange`: up to 8 GiB, with its exceptions |
| Settling and sealing | chunk by chunk | a word of bits at a time |
| Mapping | the lane that sealed a page, before its next frame | the lane only if a vCPU waits for it. The task thread maps the others, or they are opened |

## Opening
Mapping 393,216 pages of 2 MiB takes about 0.2 s. Taking a run of sealed pages out of the userfaultfd takes one call, and the kernel then maps each at its first touch.
It has three costs, and each has a rule.
- The call holds up every fault of the VMM. So runs are opened only just before the VM resumes, and only if the pause has waited for the rest of memory.
- Each run splits a mapping of the VMM for good. So a run has at least a 256th of the VM.
- Memory that no longer traps would read as zeros if it were freed. So the ledger notes the first opening beforehand, and a VM that is then lost keeps its memory until its VMM exits.

Pages that nobody is known to wait for are mapped without waking anyone, since with 300 vCPUs asleep the kernel's search for waiters costs more than the mapping.
A fault that had not yet been read finds its page sealed, and is woken then.

## The pass that turns the log on
It compares all memory, so it is as long as the first. A mostly empty VM sends little in its first pass, the second seemed to gain nothing, and precopy ended there.
That pass is no longer judged.

## How we know that it is right
Ballast is zeros, so it would hide a wrong range. `tests/transfer/test_ranges.py` has real data, and the simulator checks that nothing is opened before it is sealed.
It finds these planted bugs: an exception that is left out, a page that is sealed by its first or its last chunks alone, a run that is opened too early, and opened memory that is freed.

## Before and after
These compare d463418 with 424e9d0, which also has [the bound on unread bulk](unread-bulk.md), [two priorities](priorities.md) and all tags.
They ran three times each, in turn, on a quiet machine. Its host held it up for 66, 17 and 19 s of about 290 before, and for 8 to 10 s after. The first run before was void.

| full-size | before | after | must |
| --- | --- | --- | --- |
| blackout, ms | 110, 112, 110 | **29, 25, 23** | 50 |
| late, s | 15.6, 1.8, 1.5 | 0.27, 0.30, 0.79 | 0.3 |
| total, s | 105, 135, 134 | 97, 98, 99 | missed in all |
| fault p99, ms | 184, 90, 66 | **121, 150, 80** | 5 |
| faults | 5,268, 3,428, 3,245 | 4,860, 4,297, 4,239 | |

On another machine full-size-busy's blackout went from 61 to 75 ms, to 17 in one run, which was void. Of that, 56% was the VMM's reading of its own log, and 4% telling what is clean.
full-size-1g's slowest fault took 345.7 to 346.0 ms, against 345.8 to 349.6.

**The p99 is not mended.** Precopy still ends with more than fits the pause, so 300 vCPUs meet a storm of a quarter of a second. In a traced run, short passes carried 1.9 to 2.4 GB/s, against
writes of 2.4, and grew when memory that had been set aside was put back. big-database has the same lottery: a storm in one run of four, with a p99 of 165 ms, and otherwise 2.2 to 3.0 ms.
Its blackout went from 31 to 39 ms, to 17 to 24.

## What got worse
We turned five of the changes off one at a time, three runs each: the bound on unread bulk, overtaking, the rule on probing, the size of a send, and the two priorities.

| | d463418 | 424e9d0 or later | cause |
| --- | --- | --- | --- |
| busy-2m: link busy; total, s | 95.4 to 96.3%; 12.2 to 12.5 | 94.3 to 95.4%; 12.8 to 13.0 | [Probing only with prompt reports](unread-bulk.md). Without that rule it was 95.4 to 96.6%, and 12.2 to 12.4 s. It stays, since it keeps promise 3's bound |
| logged-database-1g: total, s | 8.7 to 9.0 | 9.6 to 9.8 | The same: 8.8 to 9.1 without it |
| logged-database-1g: p50; slowest, ms | 27 to 41; 361 to 363 | 62 to 77; 449 to 543 | None of the five. `explain` showed 17 to 21% waiting for the destination's lock, and 11 to 19% for a core there, where there had been next to none |

Sealing visited every run of settled chunks in a page for each chunk that arrived, and a page of 1 GiB has thousands. It now stops at the first gap.
In three more runs each, three of the six void, the p50 was then 39 to 45 ms against 34 to 47. **But the slowest fault is still worse**: 461 to 492 ms against 379 to 404.
Postcopy takes 0.49 s where it took 0.40, with the link 76 to 80% busy against 81 to 83. So about a sixth more is sent after the pause, and we have not traced why.

## As built
- A scan hands the core a list of the chunks that were written. The core keeps blocks in `BlockSet`s, which pass over 64 clean or settled chunks in one step.
- A `CleanRange` says that up to 8 GiB are clean, but for some chunks. Both sides settle it, and the destination seals it, a word of bits at a time.
- Mapping takes half a microsecond for each page, so a lane maps only those of a range that vCPUs wait for, and the task thread maps the others.
  If the pause has waited for the rest of memory, each sealed run of at least a 256th of the VM is *opened* instead, just before the VM resumes.

Small pages have a seal for each block, so their ranges are of 1 GiB, and are sealed chunk by chunk.
