# A dry run foretold postcopy for vhost-user, and called a running VM "still arriving"

**Fixed.** A review found the first, and an independent test the second. Cost: one more field in a QEMU's facts.

**Cause.** Only the adapter knew that a domain with vhost-user gets no postcopy. And a VM whose manager is not libvirt has no verdict, which the dry run took for an arrival.

**Fix.** The adapter tells the agent, and the dry run then predicts the move under a cap of zero: the guest is slowed until the rest fits the pause. A domain that runs on an older adapter is still foretold postcopy. The refusal for another manager's VM now names that manager.

**Tests.** `test_a_guest_reads_its_disk_through_qemu_storage_daemon_while_it_moves` and `test_a_dry_run_says_that_a_vm_has_another_manager`.
