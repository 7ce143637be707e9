# A starved source takes the link for slower than it is

**Open.** In the simulator's family `starved`, a few seeds break "true rate": over the whole move, the source's estimate of the link is
70 to 79% of the truth, where 80% is required. That costs time, and no seed gave a wrong answer.

**How often.** Of seeds 1 to 900, d7f2b579 fails one (865), and c8127a15 fails three. The whole check of c8127a15 drew one more, 655445431,
which d7f2b579 passes. A check draws 100 such seeds from the simulator's sources, so about one change of those sources in four will meet one.

**The cause is not traced.** In each seed that was looked at, the source takes over 200 µs to read any frame. Our guess is that `Capacity` slows down after a stall,
and then climbs too slowly, since its step is 32 KiB for each round and such a source has long rounds.

It also holds back [resting bulk in a burst](../../decisions/direct-path.md), with which the fixed seeds 6 and 71 fail in the same way.

To see it: `./dev sim --family starved --seed 655445431 --trace`. The expected failure is in [test_promised_latency.py](../../../tests/transfer/test_promised_latency.py).
