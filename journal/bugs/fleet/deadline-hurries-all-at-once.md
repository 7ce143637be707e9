# A drain's deadline put all of a host's VMs into postcopy at once

**Partly fixed.** Cost: a late drain is slower if its two destinations cannot fill the link.

Found by reading, and then shown.

**How it showed.** Eight moves shared the link without precopy. Each VM depended on two hosts for nearly the whole drain, so one crash could have lost them all.

**Cause.** A deadline at risk changed how moves start, but not how many.

**Fix.** No more start while two that get on are under way, and hold 10 s of the link's time between them. Small VMs still go together, since setting a move up takes longer than sending it. At first capped moves and those of others counted too, and a tester held a drain up with two that were capped by hand.
With eight VMs of 16 MiB at 24 Mbit, in three runs, the drain took 46 to 47 s against 46, and its VMs spent 89 to 90 s in postcopy against 351 to 358.
Busy guests took 15 to 43 s against 7 to 11: the lab's cap does not bind faults, and fewer guests fault at once.

**What failed.** We also switched the moves that are under way over two at a time. The others' precopy then takes up to 43% of the link, and a busy guest rewrites what it sends. At 64 Mbit, on crowded cores, such drains took 38 to 55 s against 28 to 36. An operator who gives a deadline wants it kept, and a planner has no order that holds a precopy.

**What stays.** Those that are under way, at most `limits.moves_per_link`, are still switched over together.

**Tests.** `Drain.StartsNoMoreMovesInAHurryThanFillItsLink` and `test_a_deadline_puts_no_more_vms_into_postcopy_than_fill_the_link`, whose second case is expected to fail.
