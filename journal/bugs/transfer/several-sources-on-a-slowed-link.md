# Several sources on a link that has slowed down put too much bulk ahead of a fault

**Partly fixed.** The megabytes are gone, and about one seed in 70,000 still exceeds the bound by a little: see [the last section](#the-second-cause-is-cured). Up to "On today's code", the figures are of 78979d0c, which also has [work that is held back](../../decisions/held-back-work.md); only the cure was taken from it.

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

**The second cause.** In seed 470 the link drops before three of four sources have connected. They measure their round trips through the queue, and go on too fast.
The fourth then takes them for tenants, and sends its set share of 100 Gbit into 25. A fault meets 12 MiB, and met 14 before the cure.
No source can tell its fellows' queue from a tenant's. The destination sees what all of them deliver together, and could tell them the rate.

**Test.** `FlowTest.HoldsBulkForAsLongAsTheFaultsOfOthersTakeOnASlowerLink`, for the first cause.

## On today's code
The family is now in the tree, but is not soaked. Of its first 2,600 seeds five fail, and seed 470 is not among them: none came near 12 MiB.
Four have two sources on a link of 100 Gbit that has not slowed, and 519 to 649 KiB. The 35 µs of queue that sources let stand are 427 KiB at that rate. Seed 1435 has four sources just after a drop, and 1,078 KiB.

**An attempt.** We let no more than 128 KiB stand. That mended the four, but of the first 1,500 seeds two still failed where four had, by 578 and 614 KiB after a drop.
It was not kept: real threads are late by more than the 10 µs that it leaves, and we could not measure what that costs on such a link.

## After the write gate
Of the 651 seeds with several sources among the first 4,000, only 3888 breaks the bound, with 14 MiB just after a drop. That looks like the second cause, which is still open. We did not find out which change cured the small excesses.

One round of fresh seeds found another, 752759575, also with 14 MiB. d7f2b579 fails that seed with 1.7 MiB, so the worst case may have grown. The family stays out of the soak until this is cured.

Changes of timing also brought out seeds that left the link a fifth idle, for two reasons. Both are mended, and their seeds are kept.

| cause | cure | |
| --- | --- | --- |
| The rate climbed back by 32 KiB a round, however fast the link | Steps grow with the rate, as the bound does | Of 125 seeds with a drop, the least busy had 88.8% for 80.5 |
| A source that had taken its fellows for tenants kept to half of the link after they had left | It looks again once its grant is whole | Seeds 3595 and 3789: 94 and 97% for 81 and 79 |

## The second cause is cured
We logged each round of every source in seed 3888. Two things went wrong together.
- **Cuts were timid.** A source judged the link by its fastest six frames, divided by its share. Sources overtake each other, so that gave 40 to 200 Gbit for a link of 25, and often no cut at all. The queue stood for 30 ms and more.
- **So a source took the others for tenants.** After six late rounds, the last two of lone frames, it went back to the nominal rate and stopped waiting for the queue. That is the 14 MiB.

Failures are too rare to steer by. So we forced every seed to have several sources and a drop, as one in 18 has, and measured when a fault last met more than the bound.
That is counted from the drop or the last source's joining, and must be under 50 ms. Each row has seeds 1 to 400.

| on a shared link | p50, ms | p90 | the three longest | least busy 50 ms, % |
| --- | --- | --- | --- | --- |
| As it was. Two seeds gave no figure | 21.5 | 33.7 | 48, 48, 48 | 87.1 |
| P: six more late rounds before a queue is put down to tenants | 21.5 | 33.8 | 48, 48, 66 | 87.1 |
| P, and H: behind a queue of over 0.3 ms, a cut may halve the rate at once | 17.1 | 27.9 | 53, 54, 84 | 85.2 |
| P, and W: behind such a queue, what was carried is taken over the whole round | 17.7 | 28.3 | 39, 40, 49 | 82.1 |
| H and W. Four seeds gave no figure | 10.5 | 20.7 | 30, 32, 89 | 85.9 |
| **P, H and W** | 10.5 | 21.1 | 30, 32, 34 | 85.9 |
| The same, with cuts to three tenths | 9.6 | 19.5 | 31, 32, 37 | 87.2 |
| With no limit on a cut | 7.7 | 18.9 | 29, 33, 37 | 84.8 |
| Three tenths, behind a queue of 0.1 ms | 7.8 | 16.7 | 27, 30, 31 | 78.6 |

Deeper cuts gain nothing in the tail, and would cost more where lateness is only a host's. A source that has the link to itself behaves as before.

**What is left.** Of 4,000 more forced seeds, one broke the bound: 514 KiB for 512, at 64 ms after a drop from 50 Gbit. The queue had drained long before, and four sources were each probing a little over the true rate.
The next longest had settled after 45 ms. That is about one in 70,000 of the family's own seeds. Smaller frames while a shared link is slowed would be the next thing to try.

**The price.** Beside real tenants, each of several sources sends lone frames for six more rounds before it takes its set share: about 50 ms behind a queue of 1 ms, once.

**Not built.** The destination could tell its sources what they deliver together. That needs a field in every acknowledgement, in two forms while version 9 is spoken, and a source that joins would still not know that the link is full.

**Tests.** `FlowTest.GivesOtherSourcesTimeToFindTheRateBeforeItTakesThemForTenants` and `HalvesItsRateAtOnceBehindALongQueueOnASharedLink`. Both seeds are kept, and the family is in the soak.
