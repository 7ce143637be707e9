# A move pauses a VM whose fence has long taken no writes

**Fixed.** Cost: one more write of each mark just before the pause. No release had this bug.

Found by an independent tester, with writes that hang as under `fsfreeze`. The VM stood still, also after a cancel, though the manual says that it runs on.

**Cause.** Since [a copy has its entry from its start](../../decisions/fence-entries.md), the step before the pause only read. The first write came after the save.

**Fix.** That step writes the mark back as it is.

**Tests.** `test_a_move_waits_for_writes_that_hang_before_it_pauses_the_vm` in [test_fence_troubles.py](../../../tests/fence/test_fence_troubles.py).
