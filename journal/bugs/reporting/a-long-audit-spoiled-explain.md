# An audit of over ten seconds spoiled `explain` on both hosts

**Fixed.** Cost: if the source has really gone, a destination's `explain` says for longer that the source has yet to tell its half. That is a second more for each GiB of the VM.

Found by an independent test, with a thin VM of 768 GiB. Both hosts were sound, yet each said that the other had gone, and lacked its half of the explanation.

**Cause.** The source calls for the debrief only after its audit, and the destination waited ten seconds for that call.

**Fix.** After a move that has completed, the wait grows with the VM's memory. If an audit outlasts even that, `explain` says that the source may still be auditing, and the destination takes its call for another hour. That costs a thread for each such move, up to a bound.
Debriefing before the audit would need no limit, but the source's recording ends only with its migration. That was not built.

The source showed "postcopy, 100%" meanwhile, with no reason. It now says that it waits for its audit, and marks that by `is_auditing`. The metrics and a planner do not take that wait for trouble. A planner of fa98b1fa does, which matters only if the destination goes down meanwhile.

**Tests.** `AfterTheLastPage.ASourceNamesALongAuditAndCallsItNoTrouble`, and `test_the_destination_of_a_large_vm_awaits_its_sources_call_beyond_ten_seconds` and the test after it in [test_missed_writes.py](../../../tests/transfer/test_missed_writes.py).
