# A drain that `uncordon` had ended went on watching, and exited with 0

**Fixed.** Cost: one more field in a host's status.

Found by an independent tester.

**How it showed.** The host also had a rollout's turn. After `uncordon` its move lost the VM, and the command said that the host was drained. For a host that had a grant and was off, the watch never ended.

**Cause.** The command went by the host's state, which a turn or a grant keeps. The planner lists no losses once the drain is over.

**Fix.** The planner says whether the drain stands, and the command exits with 13 as soon as it does not. With a planner of 17adea34 it goes by the cordon.

**Tests.** [test_ended_drains.py](../../../tests/fleet/test_ended_drains.py). Its first test also passes without the fix.
