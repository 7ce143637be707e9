# A reboot was first granted after a confirmed pause, abort or cordon

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** etcd stalled during a `pre-reboot`, which got 503. An operator stopped the rollout. The reboot agent asked again, and got 200.

**Cause.** The grant had been stored, and a stored grant was told whatever had been ordered since.

**Fix.** The planner takes back a grant of which it has told nobody, once it would give no new one. A later planner cannot know whether a stored grant was told, so it leaves that, and shows the host as rebooting.

**Tests.** `Rollout.GivesNoFirstYesOnceItIsStoppedOrTheHostIsCordoned`.
