# Several sources on a link that has slowed down put too much bulk ahead of a fault

**Partly fixed.** One of 600 seeds still fails, where 11 of 320 did. All figures here are of 78979d0c, which also has [work that is held back](../../decisions/held-back-work.md); only the cure was taken from it.

To prove the bound on bulk at 50 and 100 Gbit, we wrote a family of seeds, `fast`. A third of its runs have a source for each VM, and in a third the link drops to 25 Gbit.
No older family has both. Of its first 100 seeds, 14, 23, 55 and 65 had 593 to 1,305 KiB ahead of a fault, over 50 ms after the drop. All four have both.

**A wrong guess** was that larger batches had done it. With the old sizes the same four seeds fail, by 675 to 908 KiB.

**The first cause.** The destination tells each source how long to hold its bulk for the faults of others, and reckons that by its nominal rate. At a quarter of that rate,
bulk came back after 167 µs of a page's 670, queued behind the page, and met the next fault.

| what the source does while it measures a slower link | failures |
| --- | --- |
| nothing | 11 of 320 |
| A: stretches the hold by the nominal rate over its own | 1 of 400 |
| holds for all that is due | 4 of 400 |
| B: takes less of a round trip off what is due | 1 of 400 |
| A, and never shortens a hold | 2 of 400 |
| A, and C: no longer lets 35 µs of a shared queue stand | 2 of 600 |
| A, B and C | 1 of 600 |

`Flow` now does the last. It does so only where the link is over a fifth slower than nominal, which in this table held only for C. The family was not played again with that threshold.

**The second cause is open.** In seed 470 the link drops before three of four sources have connected. They measure their round trips through the queue, and go on too fast.
The fourth then takes them for tenants, and sends its set share of 100 Gbit into 25. A fault meets 12 MiB, and met 14 before the cure.
No source can tell its fellows' queue from a tenant's. The destination sees what all of them deliver together, and could tell them the rate.

The family is a patch beside this page in that commit. Every family in the tree is soaked with fresh seeds, so it goes in when seed 470 passes.

**Test.** `FlowTest.HoldsBulkForAsLongAsTheFaultsOfOthersTakeOnASlowerLink`, for the first cause.
