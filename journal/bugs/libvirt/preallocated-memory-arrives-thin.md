# Preallocated memory on small pages arrived thin

**Fixed.** Memory that is not preallocated is [still only counted](../transfer/thin-memory-is-not-reserved.md), and what the agent writes of it is charged to the agent's cgroup.

Found by an independent tester. A domain with `<allocation mode='immediate'/>` had 256 MiB allocated at the source, and 16 after the move. After QEMU's own migration it has all 256. The guest can later meet the OOM killer on memory that it was promised.

**Cause.** The destination empties the VMM's file, and fills it again only on huge pages. The adapter never looks at a backend's `prealloc`, and a VMM cannot tell the agent that it wants no holes.

**Fix.** The library notes which regions of small pages have no holes when the VMM attaches. After the agent has emptied the memory and found room, it sends `Preallocate`, and the library allocates those again with `fallocate()`.
The kernel charges a page to whoever allocates it, so they are the VMM's. The agent punches no hole in a region that is whole before its own first write, and writes the zeros instead. A restarted agent finds that out in the same way.
The first version looked only when the first zeros came. It then also kept a VM whole that was merely full, and `test_a_hole_that_a_dead_agent_punches_late_takes_nothing_that_has_arrived_since` failed.
The fault path needs no holes after all: a missing page traps because it is not mapped, and `UFFDIO_CONTINUE` clears a page that was only allocated.

With an agent of b1b81e6d, or if the allocation fails, the adapter still fills the holes once the move has completed.

**Cost.** One more command before the precopy of each VM on small pages, and the time to allocate a preallocated one.

**Failed attempt.** The agent allocated small pages before precopy, as it does huge ones, if the source had no holes. That was one line. But each chunk of zeros that arrives is punched out again, so the domain was still thin at the offer.
And a VM that is mostly zeros took all its memory for a while, which broke `test_a_guest_that_touches_holes_in_postcopy_is_given_only_those`. It was not kept.

**Not built, for memory that is not preallocated.** The source tells how many bytes are holes, but not where, so nothing can be reserved. QEMU's own migration reserves nothing either.
- The VMM could allocate everything, and the holes be punched later. A thin VM would need room for all of its size, and a late punch races with the guest.
- The agent could allocate by `UFFDIO_ZEROPAGE` in a second mapping in the VMM, which charges the VMM. That doubles the VMM's page tables and resident size during the move, and adds a call for each run of pages that arrives.

**Tests.** `tests/transfer/test_preallocated_memory.py`, `test_preallocated_memory_arrives_allocated` and the one after it. `test_the_room_that_a_move_was_promised_is_kept_for_it` is expected to fail. None looks at a cgroup's charge.
