# `retry --to` the source itself exits with 0, and does nothing

**Fixed.** Cost: one more call before the route changes, which takes 2 s if that host is silent.

Found by an independent tester. Nothing was lost, but the VM stayed down while its operator took it for on its way.

**Cause.** The source changed its route, took the operator's word, and only then called. It turned its own lanes away, and between attempts no refusal ends anything.

**Fix.** The source first calls the new destination, for an attempt that cannot exist. Any other host says that it has no record. A refusal for good fails the order, and the route stays. That also covers a host with no common version.

**Options.** Comparing names or addresses misses a second address, a relay or NAT. Allowing it would run a kept VM where it lies, which is worth having, but a host has one record and one set of notes for each id, and would need two.

**Test.** `test_a_retry_to_the_source_itself_is_refused_and_changes_nothing` in [test_other_destination.py](../../../tests/handover/test_other_destination.py).
