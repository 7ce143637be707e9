# A host that crashes just as it is granted a reboot counts as patched

**Open.** No fix is possible within FleetLock.

Found by reading. The lab's every reboot shows it, since that kills the host's processes and changes its boot id, as a crash does.

**Why it stays.** A planner sees a grant, a new boot id and `steady-state`, whether or not the reboot agent had installed the patch before the host went down. FleetLock has no message for that, and a patch may be anything, so the agent cannot look for it. A grant that was never about to be told [does not count](refused-reboot-counts-as-granted.md).

**What was weighed.** To count only orderly shutdowns. A reboot agent that resets its host, or has firmware do so, would then never be done, and an orderly reboot still proves no patch.

**Test.** `test_a_host_that_crashes_with_its_grant_is_not_patched` is expected to fail. It cannot pass while `patch()` in [fleets.py](../../../tests/fleets.py) does: their inputs are the same.
