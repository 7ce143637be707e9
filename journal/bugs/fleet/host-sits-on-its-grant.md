# A host that reported and sat on its grant held a rollout up unnamed

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The rollout stood for good, and named nobody as held up. The runbook's `uncordon --dead` was refused, since the host reported.

**Cause.** Only silence and faults counted as a stall.

**Fix.** A host is also named once its grant is older than a reboot should take. The runbook says how to give the lock back for it. Nothing else may end a grant, since the host could still reboot.

**Tests.** `Rollout.NamesAHostThatReportsAndSitsOnItsGrant`.
