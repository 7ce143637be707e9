# No alert fired for a domain that QEMU's own migration froze or lost

**Fixed.** Cost: none that was measured.

Found by an independent tester, under a real Prometheus: 2 of 2 runs.

**Cause.** The gauges came from the agent's own records. Moves that pageferry does not carry reached only the counters.

**Fix.** The gauges take those too. An order that libvirt has yet to act on is left out: it always "waits", and would fire `PageferryMigrationOrphaned` while Nova queues it.
QEMU tells only when its move began, so `pageferry_migration_phase_seconds` is 0 after precopy.

**Test.** `test_the_alerts_series_show_a_domain_that_qemus_own_migration_freezes_and_loses`.
