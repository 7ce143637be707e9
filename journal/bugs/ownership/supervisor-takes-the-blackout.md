# A supervisor's boot gets into the blackout of a later move

**Partly fixed.** Cost: such a refusal makes the record firm, so a later failover to that host needs an operator's word.

Found by an independent tester's random histories. A fenced VM had left a host whose supervisor restarted it every 100 ms. While an agent on its way was down, a boot got in at the VM's next move, and both live copies were stale.

**Cause.** Nobody holds the VM's lock in a blackout, and a boot waits 400 ms for it. The record left that boot to the fence.

**Fix.** A boot that finds a fresh saved state [is not left to the fence](unfenced-vm-is-recorded-as-fenced.md). QEMU used to let go of the lock at the stop, before there is such a state, and now keeps it until the save.

**What is left.** A host without a record still admits a boot in the blackout, which is how a VM is failed over whose move has lost both hosts. By reading, where QEMU's own locks stand in for ours, there is also the moment between their release and the mark of the save.

**Tests.** `test_a_supervisor_does_not_get_into_the_blackout_of_a_later_move` in [test_departures.py](../../../tests/test_departures.py), and `test_no_boot_gets_in_between_the_stop_of_a_move_and_its_save` in [test_fence_changes.py](../../../tests/test_fence_changes.py).
