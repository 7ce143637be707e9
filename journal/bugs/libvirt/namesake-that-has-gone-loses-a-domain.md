# A kept domain was given up for an unrelated one that had come and gone

**Fixed.** Cost: none.

Found by an independent tester, in the cure that has a source remember [a fresh boot](../ownership/stalled-agent-missed-a-fresh-boot.md).

**How it showed.** An unrelated domain of the same name ran at the source for a while. Once it had stopped, `retry` was refused as stale. And an agent that restarted during a `retry` gave the only copy up as lost.

**Cause.** The source noted any boot under that name on its disk, whatever the UUID. Only while the other domain ran could it tell that it was another.

**Fix.** A domain of another UUID is not noted there. The ledger holds that doubt, and an operator's `retry` clears it.

**A hole in that fix,** known by reading and then shown. If the other domain attached to a new agent before the keeper did, there was no ledger to compare its UUID with. It was noted, and the only copy was given up as `lost`. Now the agent signs the note beside the move's notice with that UUID instead, and compares it once the ledger has come. Test: `test_another_domain_of_its_name_does_not`, and the one before it for the other side.

**Another,** known by reading and then shown: a namesake that came or went by pageferry barred `retry`, since the history knew only names. Each record now has the ticket that its VMM presented, and a move with another ticket shows no copy stale. One of the last release has none, and still counts. So does any under another manager, which may draw a new ticket at each boot. Test: `test_also_if_that_one_moves_by_pageferry`.

**Tests.** [test_libvirt_namesakes.py](../../../tests/libvirt/test_libvirt_namesakes.py), which are the tester's. Their cases `has gone` failed before.
