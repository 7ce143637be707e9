# A guest that rebooted as its move began aborted QEMU

**Fixed.** No cost.

Found by an independent tester, on QEMU 10.0 under KVM, in one move of five with a guest that kept rebooting.

**How it showed.** "resettable_container_child_foreach: Assertion 'len == rc->children->len' failed". The VM was lost.

**Cause.** The dirty log's guard added its reset handler when the log first came on. It held QEMU's big lock, but a reset lets go of that while it waits for a vCPU, in the middle of its walk over the handlers.

**Fix.** The handler is added on QEMU's main thread as the machine is built, and counts resets. The guard compares that count. It comes after the devices' handlers, unlike the gate's, so a log that starts in the middle of a reset is given up too.

**Test.** `test_a_move_adds_no_handler_to_those_of_a_reset`. It checks the cause, since the race could not be made certain: the reset has to begin between two steps of the adapter.
