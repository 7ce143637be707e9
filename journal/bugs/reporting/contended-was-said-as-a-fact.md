# Status said that others kept the link full, which it cannot know

**Fixed.** Cost: none.

Found in a trial with Nova's flags, and by the audit, each on a busy machine whose link carried only our move. It was not reproduced again.

**Cause.** The agent sees only that frames are late even when sent one at a time. Other traffic does that, but so do a route that has become longer, a queue on the way back, and hosts or an emulator that are short of cores.

**Fix.** `status` and `explain` say what was seen, and give the cause as a guess.

**Not changed.** The host still takes its set share for up to a minute. Those causes give the same arrival times, so nothing at either end tells them apart, and to guess the other way would fill a queue that faults wait in. That costs time, and no answer.

**Test.** `Cli.DoesNotClaimToKnowWhyALinkIsLate`.
