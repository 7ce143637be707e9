# A guest that powered off from the pause on was called lost

**Fixed.** No cost. It needs today's agent and library on the host where that happens.

Found by reading, and shown by an independent tester. The guest turned itself off at the destination, and QEMU exited with 0. Both hosts said "LOST", and the runbook then had an operator boot a VM that its tenant had turned off.

**Cause.** Only a source's ledger took the note of a shutdown, and only [before the pause](power-off-in-precopy-was-called-lost.md). `handle_vmm_gone`, in both halves of `src/core/handover`, took any later exit for a death.

**Fix.** A destination's ledger takes the note too. If that VMM has resumed the VM, its exit completes the move, with a reason that says so. The last release's source understands that ending. At the source the note now counts until the VM has been saved.

**What stays lost.** A QEMU that is *told* to exit in postcopy, by a signal or `quit`. libvirt ends a destination so when its own last step fails, and an operator does when the VM is frozen. To count that would turn real losses into successes. So the adapter passes on only the guest's own power-off while the VM arrives.

If the destination's agent is down at that exit, the ledger goes with the VMM. Both hosts then wait for `abandon`, as after a crash. A tester of this fix saw that once. In one of that tester's four runs under `--persistent --undefinesource`, the domain stayed defined on both hosts. That was not looked into.

**Tests.** `test_a_shutdown_before_the_save_is_no_loss` and the two after it, in [test_shutdowns_and_throttles.py](../../../tests/service/test_shutdowns_and_throttles.py).
