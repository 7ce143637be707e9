# One quiet pass could make precopy go on for thousands more

**Fixed.** Cost: none seen.

Found by the audit. With a log that takes 50 ms to collect and a guest that writes little, precopy made up to 964 passes.

**Cause.** Passes that gain little end on one that is nearly as small as the smallest, where "nearly" is a growing share of that. After a pass that had found nothing, the share stayed zero.

**Fix.** They end 64 passes after the smallest at the latest.

**Test.** `Switchover.WithALogOnePassThatFindsNothingDoesNotKeepPrecopyGoing`. The audit's case, with real processes, passes too.
