# Two VMs that just fit a tmpfs cannot arrive together

**Fixed.** Cost: none. It came with [the cure of the room](room-counted-for-each-region.md), whose tester found it. The second VM stays, and moves once the first has arrived.

**How it shows.** Two VMs of 256 MiB go to a tmpfs of 512 MiB, and one is refused. With 520 MiB both moved.

**Cause.** What the first has yet to take is read before the tmpfs's free space, so pages that arrive in between count twice. The other order would count them not at all.

**Fix.** The others are read both before and after. If the two counts give different verdicts, it looks again.

**Test.** `test_pages_that_arrive_during_the_count_are_counted_once` fills the first VM's file from within the agent's `fstatfs`.
