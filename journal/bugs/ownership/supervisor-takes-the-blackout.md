# A supervisor's boot gets into the blackout of a later move

**Partly fixed.** Cost: such a refusal makes the record firm, so a later failover to that host needs an operator's word. A boot after a move that is stuck, or after `virsh save`, takes 3 s longer.

Found by an independent tester's random histories. A fenced VM had left a host whose supervisor restarted it every 100 ms. While an agent on its way was down, a boot got in at the VM's next move, and both live copies were stale.

**Cause.** Nobody holds the VM's lock in a blackout, and a boot waits 400 ms for it. The record left that boot to the fence.

**Fix.** A boot that finds a fresh saved state [is not left to the fence](unfenced-vm-is-recorded-as-fenced.md). QEMU used to let go of the lock at the stop, before there is such a state, and now keeps it until the save.

**The second fix,** for a host without a record. A boot that finds a saved state which nobody has resumed lets go of the lock, and gives that move 3 s to end. It does so again for each new pause. And QEMU now also holds our lock on its images from just before the stop until the save, since it lets go of its own in between.

**What was weighed.** A paused VMM could reserve the VM, as it does a qcow2 with lazy refcounts. But the last release lets a boot win over a move that is stuck, and failover software counts on that.

**What is left.** So a boot still wins over a blackout that lasts longer, as in a cut.

**Tests.** [test_fence_blackouts.py](../../../tests/test_fence_blackouts.py), `test_a_supervisor_does_not_get_into_the_blackout_of_a_later_move` in [test_departures.py](../../../tests/test_departures.py), and `test_no_boot_gets_in_between_the_stop_of_a_move_and_its_save` in [test_fence_changes.py](../../../tests/test_fence_changes.py).
