# A reset at a waiting destination changed memory that had arrived

**Fixed.** Cost: none.

Found by an independent tester of the VMM's side.

**How it showed.** After a `system_reset` at the destination in precopy, the move said `completed`, with bytes that a device had written at its reset.

**Cause.** The gate is open until the load, and a page that has arrived is not sent again.

**Fix.** The command does nothing while QEMU waits for a VM. The load sets every device anyway.

**Test.** `test_a_reset_at_a_waiting_destination_changes_no_memory`.
