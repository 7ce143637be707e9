# A starved source took the link for slower than it is

**Fixed.** In the simulator's family `starved`, 7 of the first 900 seeds broke "true rate": over the whole move, the source's estimate of the link was
69 to 74% of the truth, where 80% is required. That cost time, and no seed gave a wrong answer. It also held back [resting bulk in a burst](../../decisions/direct-path.md).

**Cause.** We logged each round that `Capacity` judged, in seeds 240 and 655445431.
- Late rounds are excused while frames overtake each other. But when every core stalls at once, or few frames are under way, none is overtaken for 10 to 30 ms.
  Two late rounds then cut the rate by a quarter. That happened 13 times in the 4 s of seed 240.
- The guard against that, "a slow link also spaces frames out", says nothing for a starved source, which spaces them out itself. Those rounds carried 1 to 6 Gbit of 10.
- The climb is made for a link whose limit is near: 32 KiB a round, and less in the first 48. With rounds of 2 to 10 ms it took over 200 ms to undo one cut, and the next came first.

So the earlier guess was half of it. For 10 ms, such a path cannot be told from a slow link. What was wrong is how long the cut was believed.

**Cure.** If a frame was overtaken within 50 ms before a cut, or at any time since, each round that is on time on average raises the rate by a sixteenth, up to where it was.
That ends once the link proves full at the lower rate. Hosts that do not stall climb as before, so the bound on bulk is as safe as it was, and a slower link is found as soon.

| | seeds | failed | the three lowest estimates, % | mean |
| --- | --- | --- | --- | --- |
| As it was | 1 to 900 | 7 | 69, 70, 71 | |
| Undo a cut at once, when the rate is an eighth over what the late rounds carried | 1 to 900 | 0 | 83.7, 93.3, 94.4 | 99.7 |
| **A sixteenth for each calm round** | 1,001 to 2,000 | 0 | 93.4, 97.0, 97.1 | 99.8 |

The first try never undid a cut whose round had carried much, as in seed 724. The second gives that seed 97.4%.

**Not tried.** Excusing late rounds for longer would delay finding every slow link that loses packets. Excusing them when reports come late would hide a slow link, whose frames take long to read.

**Tests.** `Capacity.TakesACutBackWithinAFewRoundsOnlyWhereHostsStall`, `FlowTest.KeepsTheRateOfASlowerLinkThoughLostPacketsLetFramesOvertake`, and three seeds in [seeds.txt](../../../lab/seeds.txt).

## A second cause: three lanes on one core
After some 3,000 seeds had passed, seed 68837109 took 25 Gbit for 17.5. Its rounds carried a steady 14 Gbit, so this time the cuts were right for the path that was used.
The model gives each connection to one of four cores of the destination's kernel, which carry 15 Gbit each. By that figure, the three usual bulk lanes had landed on the same core. A NIC that hashes flows onto its queues can do the same.
The source slowed down until three lanes were enough, and so never had a reason to wake a fourth.

**A wrong guess** was that a change of that hour, which wakes fewer lanes, had done it. The commit before it gave 14.9 Gbit, on the same three lanes.

**Cure.** For a second after each cut, a bulk lane that has frames in flight wakes an idle lane that has none, in place of taking the next batch (`Sender::hands_bulk_on`).
The seed now takes the link for 99.2%, and the lowest of 1,090 more was 94.0%. It costs more wakes on a link that is really slow, where cores are to spare. In a storm bulk still keeps to three lanes.
It was not measured on real processes, and loopback has no such queues.

**Tests.** `SenderTest.BulkSpreadsOverMoreLanesOnceTheLinkHasSeemedSlow`, and that seed.
