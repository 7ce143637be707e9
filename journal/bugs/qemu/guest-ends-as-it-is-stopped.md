# A guest that panicked or powered off as it was stopped ran on at the destination

**Fixed.** Cost: that move fails, as it would have a moment later.

Found by reading, and shown by a write to `pvpanic` or to ACPI's port just after the move's `stop`.

**Cause.** A vCPU only asks QEMU's main thread to stop the VM. If that is paused by then, QEMU sends the event and leaves the status as it is. The adapter went by the status.

**Fix.** It also follows the events `SHUTDOWN` and `GUEST_PANICKED`, until a reset or a start. After one the save fails, and the VM gets the status that it would have had, so that it needs a reset to run.

**Test.** `test_a_guest_that_ends_as_it_is_stopped_is_not_run_again`.
