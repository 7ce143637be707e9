# A cancelled move on a restored disk paused a rollout

**Fixed.** Cost: one write of the intent for each cancel in a rollout.

Found by an independent tester.

**How it showed.** A host got back a disk on which a cancelled move was still open. The next planner said that the move may have lost the VM.

**Cause.** The intent did not list a cancelled move among those that had been heard.

**Fix.** It does.

**Tests.** `RolloutAnswers.ACancelThatARestoredDiskHasForgottenIsNoLoss`.
