# Deleting an internal snapshot in a switchover aborted QEMU

**Fixed.** Cost: such commands are refused until the VM is resumed.

Found by an independent tester of the VMM's side.

**Cause.** QEMU asserts that the disk is active, and the command was missing from those that a switchover refuses.

**Fix.** It is refused, with every other form of making or deleting an internal snapshot.

**Test.** `test_no_job_overlay_or_device_gets_into_a_switchover`.
