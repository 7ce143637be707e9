# A reboot was first granted after a confirmed pause, abort or cordon

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** etcd stalled during a `pre-reboot`, which got 503. An operator stopped the rollout. The reboot agent asked again, and got 200.

**Cause.** The grant had been stored, and a stored grant was told whatever had been ordered since.

**Fix.** The planner takes back a grant of which it has told nobody, once it would give no new one.

**Failed attempt.** That was known only to one planner, so a failover before the pause brought the bug back. The same tester found it. Now the intent notes that a grant is untold, until a request is about to be answered. A later planner gives no first yes for such a grant while it is stopped, and counts no crash as a patch.
It does not take the grant back, since a planner of 95c73a8 may have told it and left the note. If a planner dies between clearing the note and answering, nobody can know, and the host is listed as rebooting.
Such a later planner still said yes if the stop came after it had cleared the note, and before that was confirmed. We found it by [orders and faults at random](../../../src/fleet/mishap_test.cc). It now puts the note back.

**Tests.** `Rollout.GivesNoFirstYesOnceItIsStoppedOrTheHostIsCordoned`, `.GivesNoFirstYesInAPauseUnderTheNextPlannerAndCountsNoCrashMeanwhile`, `.GivesNoFirstYesInAPauseThatCameJustAsTheNextPlannerWasAboutTo`.
