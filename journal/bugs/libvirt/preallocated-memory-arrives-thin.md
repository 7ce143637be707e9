# Preallocated memory on small pages arrives thin

**Open.** No cure was tried yet.

Found by an independent tester. A domain with `<allocation mode='immediate'/>` had 256 MiB allocated at the source, and 16 after the move. After QEMU's own migration it has all 256. The guest can later meet the OOM killer on memory that it was promised.

**Cause.** The destination empties the VMM's file, and fills it again only on huge pages. The adapter never looks at a backend's `prealloc`, and a VMM cannot tell the agent that it wants no holes.

**What is left to try.** The adapter could allocate such a backend again once the move has completed. That leaves a gap in which another VM can take the memory. To close it, the agent has to know, and count the holes when it checks for room.

**Test.** `test_preallocated_memory_arrives_allocated` is expected to fail.
