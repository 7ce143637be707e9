# In a drain, moves that had waited for their turn used three lanes of eight

**Fixed.** Cost: at a destination that is slow only to shake hands, a move that gets its turn calls up to 14 more lanes.

Found in a profile of fast-drain, by counting each thread's samples. Five of its ten VMs never used more than three bulk lanes. The last moved at 13 Gbit, while half of both hosts' cores were idle.
`explain` blamed comparing, which was true of the three lanes. My first two guesses, a lane that is behind and a low estimate of the rate, were wrong: the other lanes had never connected.

**Cause.** The first moves fill the destination's cores with realtime threads, so the greetings of the others are answered late.
[A slow destination](../../decisions/slow-destination.md) gets only three lanes of each channel, for eight times as long as its slowest answer took, and 8 s at most. For a small VM that is all of its move, and its faults too.

**Fix.** A move that has waited in line calls all its lanes when its turn comes, unless a lane that was up has fallen silent too. Few moves have a turn at once, so those that wait still add no calls.

fast-drain then took 5.71 (void), 5.73 and 5.25 s on a quiet Zen 3, in turn with b1b81e6d's 8.32 (void), 8.96 and 8.24. The longest blackout was 9 ms, against 113.
The commit before was not in that series. On another such machine it had taken 5.43 and 5.17 s, so **what this fix gains alone is not shown.**

**Test.** `ReconnectorTest.AMoveThatGetsItsTurnCallsAllLanesUnlessOneThatWasUpHasStalled`.
