# The pause in ranges

**Problem.** The pause grew with the VM, however little was dirty. At 768 GiB the blackout was [61 to 91 ms](first-scorecard.md), against a limit of 50.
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
Ballast is zeros, so it would hide a wrong range. `tests/test_ranges.py` has real data, and the simulator checks that nothing is opened before it is sealed.
It finds these planted bugs: an exception that is left out, a page that is sealed by its first or its last chunks alone, a run that is opened too early, and opened memory that is freed.
