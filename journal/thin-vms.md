# Thin VMs and NUMA

**Problem.** A VM on 4 KiB pages that had touched little of its memory was allocated in full: at the
source even by a refused move, and at the destination before the first byte. On a crowded host that
kills other VMs. **Options:** find the holes and avoid them, or read in a way that cannot fill one.
**Choice:** both. Small pages are read with `pread`, which allocates nothing, and chunks that are holes
throughout are found with `SEEK_DATA` and never sent.

## How we knew
An independent audit saw 32 MiB become 2,048. Our first test showed 1.01 MiB become 256 MiB at both ends.
Five things touched every page: the library's populate, the agent's prefault, the mapping that watches
for punches, hashing, and the destination's allocation. On tmpfs even a read fills a hole.

## At the source
| way of telling a hole | why not, or why |
| --- | --- |
| `mincore` | A swapped page looks like a hole, which would lose it. For a file of another user it calls everything present |
| `SEEK_HOLE` for each chunk | It has no upper bound, so on a dense VM each call walks the rest of memory |
| `pread`, and test for zeros | Always right, also against a punch that races with it. But 768 GiB of holes would be read and sent as 3 million frames |
| `SEEK_DATA` for each chunk | Bounded. It tells only of whole chunks, which is enough for speed |

These were weighed on paper, and the last two built. `pread` costs one more copy, on small pages only.

A hole needs no frame because the destination begins with zeros. That holds only while nothing of the
chunk has been sent, so the ledger has a bit for each chunk, set before it is first taken. It is also
set for a fault's chunk after the pause: otherwise the last scan could call a chunk clean while it is
on its way, and the two sides would disagree on who settles it.

## At the destination
Small pages are allocated as their data comes, and zeros are punched. A vCPU that touches a sealed hole
gets `UFFDIO_ZEROPAGE`. We gave up "all memory is had before the move" for them, since nobody knows
beforehand where the data will lie. The source says how much is holes, and the destination refuses if it
lacks room for the rest. A shortage ends precopy. After the pause it is waited out, as giving up would lose the VM.

## NUMA
The suspicion was right for huge pages, whose policy belongs to a mapping: a test shows the agent's
mapping with the default policy while the VMM's interleaves. On tmpfs an `mbind` reaches the file, but
a policy of the VMM's thread or cpuset does not. The library now sends the policy that is in force, and
the agent binds its own mapping. The test machine has one node, so the tests check the policy that the
kernel reports and not where pages lie. Only the unit test shows the fault: the system test failed at first
for a mistake of its own, and was not run again on the old code.

## A trap in mapping read-only
Mappings of huge pages share page tables when their flags are equal. The mapping that watches for
punches was told apart only by being read-only. Once the agent's own was too, a read through one would
have hidden a punch from the other, so it now has a flag of its own.
