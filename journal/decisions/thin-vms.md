# Thin VMs and NUMA

**Problem.** A VM on 4 KiB pages that had touched little of its memory (a *thin* VM) was allocated in full by a move: at
the source even if the move was refused, and at the destination before the first byte. On a crowded host that kills
other VMs.

**Options.** Find the holes and avoid them, or read in a way that cannot fill one.

**Choice.** Both. Small pages are read with `pread`, which allocates nothing, and chunks of 256 KiB that are holes
throughout are found with `SEEK_DATA` and never sent. The same work made arriving pages follow the VMM's NUMA policy.

## How we knew
An independent audit saw 32 MiB become 2,048. Our first test showed 1.01 MiB become 256 MiB at both ends. Five things
touched every page: our library in the VMM, which mapped them all; the agent, which faulted in its own mapping; the
mapping that [watches for punched holes](write-tracking-evidence.md#punched-holes); hashing; and the destination's
allocation. On tmpfs even a read fills a hole.

## At the source
| way of telling a hole | why not, or why |
| --- | --- |
| `mincore` | A swapped page looks like a hole, which would lose it. For a file of another user it calls everything present |
| `SEEK_HOLE` for each chunk | It has no upper bound, so on a dense VM each call walks the rest of memory |
| `pread`, and test for zeros | Always right, also against a punch that races with it. But 768 GiB of holes would be read and sent as 3 million frames |
| `SEEK_DATA` for each chunk | Bounded. It tells only of whole chunks, which is enough for speed |

These were weighed on paper, and the last two built. `pread` costs one more copy, on small pages only.

A hole needs no frame, because the destination begins with zeros. That holds only while nothing of the chunk has been
sent, so [the ledger](ledger.md) has a bit for each chunk, which is set before the chunk is first picked for sending. It
is also set when a vCPU faults on the chunk after the pause. Otherwise the scan of the paused VM could call a chunk
clean while it is on its way, and the two sides would disagree on which of the two messages makes it final.

## At the destination
Small pages are allocated as their data comes, and a hole is punched for zeros. A vCPU that touches a page that is final
and is a hole gets `UFFDIO_ZEROPAGE`. For small pages we gave up the rule that all memory is allocated before the move,
since nobody knows beforehand where the data will lie. The source says how much is holes, and the destination refuses if
it lacks room for the rest. A shortage ends precopy. After the pause it is waited out, as giving up would lose the VM.

## NUMA
We suspected that pages which the agent allocates ignore the VMM's NUMA policy. That was right for huge pages, whose
policy belongs to a mapping: a test shows the agent's mapping with the default policy while the VMM's interleaves. On
tmpfs an `mbind` reaches the file, but a policy of the VMM's thread or cpuset does not. The library now sends the policy
that is in force, and the agent binds its own mapping. The test machine has one node, so the tests check the policy that
the kernel reports and not where pages lie. Only the unit test shows the bug: the system test failed at first for a
mistake of its own, and was not run again on the old code.

## A trap in mapping read-only
Mappings of huge pages share page tables when their flags are equal. The mapping that watches for punched holes differed
from the agent's ordinary mapping only by being read-only. Once that was read-only too, a read through it would have
mapped the page again in both, and hidden the punch. So the watching mapping now has a flag of its own.
