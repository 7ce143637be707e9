# `explain` said that it lacked steps, because the round trip had shrunk

**Fixed.** Cost: one more field in a source's facts, which older agents ignore. With an older source, the false gap is still possible.

Found by a review, as a test that compares measured times, and foreseen in [an earlier page](../tests/true-gap-failed-a-test-of-explain.md).

**How it showed.** In 2 of 24 moves on crowded cores, `status` gave about 45 ms more than the VMMs had seen, though the final round trip was 3.5 ms. After a restart or with the peer gone, a surplus of over 20 ms is named as `blackout_steps`. We did not see a test fail for it.

**Cause.** The destination dates the stop by half of the round trip that the source knew at the pause, and keeps that date. `explain` allowed only for the shortest round trip of the whole move.

**Fix.** The source records the round trip that it knew just before the pause, and `explain` allows for that.

**Not chosen.** To date the stop anew would make a blackout that has been shown get shorter.

**Tests.** `Explain.MissesNoStepsWhereOnlyTheEdgesOfTheBlackoutAreUncertain` and `Recorder.KeepsTheRoundTripFromBeforeThePauseOverARestart`.
