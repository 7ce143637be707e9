# A source waited for ever for a destination that had completed and lost its disk

**Fixed.** Cost: the note of each arrival that a disk has lost stays beside the sockets until the host reboots.

We suspected it from reading, and staged it. The destination completed while the link was down, its VMM exited or moved the VM on, and its agent came back with an empty disk. The source kept its paused copy until an operator abandoned it, and then said `unknown`. With the VMM still there, its ledger already gave the answer.

**Cause.** Only the ledger and the disk had that ending.

**Fix.** [The note of what was shown](../reporting/progress-falls-on-a-retry.md) now has an arrival too, and outlasts its record. A source that names both the migration and its attempt is told `completed` by that.

**Out of its reach.** After a reboot as well, nothing is left on that host that knows. The source then says that it has no record, stays paused, and `abandon` ends the move as `unknown`, which is true.

**Test.** `test_a_source_hears_of_an_arrival_that_the_destinations_disk_has_lost` in [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py).
