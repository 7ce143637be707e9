# A destination on a full or old disk forgets a boot that it has seen

**Fixed.** Cost: one more field in the link beside the sockets, which an older agent ignores.

Found by an independent tester of [an earlier fix](retry-missed-a-boot.md). The VM was handed over, and the destination's VMM died before it had resumed it. The VM was booted afresh there, and exited. The agent was restarted on a full or old disk, and the source then resumed its stale copy.

**Cause.** Only the migration's record on the disk told of that boot.

**Fix.** The link that keeps what was shown of a migration keeps that too. Like the notes of boots, it lasts until the host reboots. A host that reboots on such a disk has no trace of the boot.

**Tests.** `test_a_boot_that_the_destination_has_seen_outlasts_its_agent` in [test_refusals_and_boots.py](../../../tests/boot_guard/test_refusals_and_boots.py).
