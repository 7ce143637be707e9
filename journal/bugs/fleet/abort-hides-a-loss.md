# `rollout abort` hid the loss that had paused the rollout

**Fixed.** Cost: starting it again is refused once, even if a status before the abort has shown the loss.

Found by an independent tester of the operator's side.

**How it showed.** A rollout paused itself for a lost VM, and was aborted unseen. No status named the loss, and `rollout start` exited with 0.

**Cause.** The reason is shown while a rollout is paused, or while it is news. Only a loss that came after the pause was news.

**Fix.** An abort makes such a reason news.

**Test.** `Rollout.AnAbortDoesNotHideTheLossThatHasPausedIt`.
