# Preallocated memory on small pages arrived thin

**Partly fixed.** It is still thin from the handover until just after the move. Cost: a thread of the destination's QEMU allocates the holes after the move.

Found by an independent tester. A domain with `<allocation mode='immediate'/>` had 256 MiB allocated at the source, and 16 after the move. After QEMU's own migration it has all 256. The guest can later meet the OOM killer on memory that it was promised.

**Cause.** The destination empties the VMM's file, and fills it again only on huge pages. The adapter never looks at a backend's `prealloc`, and a VMM cannot tell the agent that it wants no holes.

**Fix.** Once the move has completed, the adapter allocates each such backend again, with `fallocate()`. The agent has already counted all of it as it checked for room, since the source has no holes.
As with all small pages, nothing is reserved during the move itself. If the room has gone by then, QEMU's stderr says so.

**Not chosen.** To keep the file allocated throughout. The fault path tells a page that is missing, or all zeros, by its hole.

**Failed attempt.** The agent allocated small pages before precopy, as it does huge ones, if the source had no holes. That was one line. But each chunk of zeros that arrives is punched out again, so the domain was still thin at the offer.
And a VM that is mostly zeros took all its memory for a while, which broke `test_a_guest_that_touches_holes_in_postcopy_is_given_only_those`. It was not kept.
A whole cure needs the VMM to tell the agent that a region is to have no holes, and to allocate it itself, since the kernel charges a page to whoever allocates it. For a thin VM nothing can be reserved: the source tells how many bytes are holes, but not where, and the wire cannot change.

**Tests.** `test_preallocated_memory_arrives_allocated`. Expected to fail are the one after it, and `test_the_room_that_a_move_was_promised_is_kept_for_it`. None shows the charge to the agent's cgroup.
