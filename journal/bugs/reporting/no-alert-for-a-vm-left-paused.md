# No alert fired for a VM that its move left paused

**Partly fixed.** By reading, none fires yet for a domain that libvirt has left paused, or for a VM that has arrived stopped.

Found by an independent tester, under a real Prometheus: 2 of 2 runs.

**Cause.** A source gives up resuming after 30 s, which is just how long `PageferryMigrationStuck` waits, and a move that has ended had no series.

**Fix.** Such a move keeps `pageferry_migration_waiting`, in the phase `handover`, until the VM runs or its VMM has gone. So the rules that users have already installed fire.

**Test.** `test_a_vm_that_will_not_resume_is_said_to_be_paused_until_a_cancel_resumes_it`.
