# A cordoned host stayed open for a source that was silent

**Fixed.** Cost: a move that has yet to reach a cordoned host fails if no planner hears its source.

Found by an independent tester.

**How it showed.** A move to a host failed while its source was cut off from the planner. Ten seconds after a cordon, that host still took another VM.

**Cause.** The door stays open for moves that are on their way, and the planner believed the source's last report for a minute.

**Fix.** A cordon waits only for sources that are reporting.

**Test.** `Fate.ACordonDoesNotWaitForAMoveWhoseSourceIsSilent`.
