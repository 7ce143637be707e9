# Without a fence, an operator's false word runs a stale copy

**Open.** No fix is possible without shared storage.

Known since the orders were written. `take-over`, `take-back` and `retry` exist for when the other host cannot be asked. A host that is powered off and one that is cut off and runs the VM look the same from here, so only the operator, or [a fence](../../decisions/fence.md), can tell them apart. Each order is refused wherever this host knows better: see [an earlier bug](former-destination-takes-over.md).

**Test.** `test_no_false_word_runs_a_vm_twice` in [test_unknown_endings.py](../../../tests/reporting/test_unknown_endings.py) is expected to fail.
