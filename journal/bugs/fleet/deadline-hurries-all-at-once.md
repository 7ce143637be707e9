# A drain's deadline put all of a host's VMs into postcopy at once

**Fixed.** Cost: a late drain is slower if its two destinations cannot fill the link, or if busy guests wait in precopy for their turn.

Found by reading, and then shown.

**How it showed.** Eight moves shared the link without precopy. Each VM depended on two hosts for nearly the whole drain, so one crash could have lost them all.

**Cause.** A deadline at risk changed how moves start, but not how many.

**Fix.** No more start while two that get on are under way, and hold 10 s of the link's time between them. Small VMs still go together, since setting a move up takes longer than sending it. At first capped moves and those of others counted too, and a tester held a drain up with two that were capped by hand.
With eight VMs of 16 MiB at 24 Mbit, in three runs, the drain took 46 to 47 s against 46, and its VMs spent 89 to 90 s in postcopy against 351 to 358.
Busy guests took 15 to 43 s against 7 to 11: the lab's cap does not bind faults, and fewer guests fault at once.

**Moves that are under way.** At first those were still switched over together, up to `limits.moves_per_link`. Two at a time had been tried and dropped: the others' precopy takes up to 43% of the link, and a busy guest rewrites what it sends. At 64 Mbit, on crowded cores, such drains took 38 to 55 s against 28 to 36. A planner has no order that holds a precopy.
We now pay that price, since a late drain costs time and a crash in postcopy costs VMs. One rule decides both starting and switching over. The times above were not measured again.

| option | verdict |
| --- | --- |
| One at a time, as in 39ed58a4 | Leaves the link idle between two moves, and small VMs would queue |
| Skip a move that has a `postcopy_note` | A domain gets that note as soon as its `postcopy_command` runs, so all domains would follow within moments |
| Count a move from its order for 10 s, and then only past precopy | Chosen. One that is stuck, capped, or known beforehand to stay in precopy does not count |

A new planner has ordered none of the moves, so a move past precopy counts whoever began it.

**Tests.** `Drain.StartsNoMoreMovesInAHurryThanFillItsLink`, the suite `LateDeadline`, and `test_a_deadline_puts_no_more_vms_into_postcopy_than_fill_the_link`.
