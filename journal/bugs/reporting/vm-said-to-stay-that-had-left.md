# `cancel` says that a VM stays at the source, which it has left

**Fixed.** Cost: once a VM that stayed has been shut down, its last migration has to be named by its id. The refusal gives that.

Found by an independent tester of the core. One move was cancelled, and the next completed while the source's disk was full. After a restart, `cancel VM` exited with 0 and a watch with 11.

**Cause.** A VM's name stood for the latest migration on the disk once all VMMs had attached. [An earlier fix](../ownership/cancel-answered-from-an-earlier-move.md) had covered only a VMM that still lives.

**Fix.** The name stands for a migration that left the VM here only while the VM is here. For a domain, `status` already said that it has gone since, and `cancel` is now refused.

**Test.** `test_no_vm_is_said_to_stay_that_has_left_unrecorded` in [test_orders.py](../../../tests/handover/test_orders.py).
