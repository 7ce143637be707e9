# No alert fired for a VM that its move left paused

**Fixed.** Cost: for a VM that has arrived stopped in another VMM than QEMU, the alert lasts for an hour, whether or not it is started meanwhile.

Found by an independent tester, under a real Prometheus: 2 of 2 runs.

**Cause.** A source gives up resuming after 30 s, which is just how long `PageferryMigrationStuck` waits, and a move that has ended had no series.

**Fix.** Such a move keeps `pageferry_migration_waiting`, in the phase `handover`, until the VM runs or its VMM has gone. So the rules that users have already installed fire.

**Three more, known by reading.** The scrape read only the agent's own records, and only QEMU or libvirtd knows that a domain was left paused, or has yet to start after its arrival. Those moves now keep the same series, until the guest has run.
And `PageferryVmRunsTwice` rested on a counter, which a restart sets back. It now also goes by the records, for as long as this host's copy lives, or for an hour from the move's end.

**Tests.** [test_frozen_alerts.py](../../../tests/reporting/test_frozen_alerts.py), and `test_a_vm_that_will_not_resume_is_said_to_be_paused_until_a_cancel_resumes_it`.
