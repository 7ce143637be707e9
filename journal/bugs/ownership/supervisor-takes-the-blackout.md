# A supervisor's boot gets into the blackout of a later move

**Fixed.** Cost: such a refusal makes the record firm, so a later failover to that host needs an operator's word. A boot after a move that is stuck, or after `virsh save`, takes 3 s longer.

Found by an independent tester's random histories. A fenced VM had left a host whose supervisor restarted it every 100 ms. While an agent on its way was down, a boot got in at the VM's next move, and both live copies were stale.

**Cause.** Nobody holds the VM's lock in a blackout, and a boot waits 400 ms for it. The record left that boot to the fence.

**Fix.** A boot that finds a fresh saved state [is not left to the fence](unfenced-vm-is-recorded-as-fenced.md). QEMU used to let go of the lock at the stop, before there is such a state, and now keeps it until the save.

**The second fix,** for a host without a record. A boot that finds a saved state which nobody has resumed lets go of the lock, and gives that move 3 s to end. It does so again for each new pause. And QEMU now also holds our lock on its images from just before the stop until the save, since it lets go of its own in between.

**The third fix.** A boot still won over a longer blackout, as in a cut, and cost a living VM its memory. We had kept that for failover software. Now a source reserves the VM, as a stopped guest does a qcow2 with lazy refcounts, and every boot heeds that, also the `cont` of one that waited.
- The reservation is taken before the stop, so it adds nothing to a move's pause. The source of QEMU's own migration takes it in the pause.
- It ends with the move, with the source's process, or within 2 s of a run elsewhere. Without the last, a source that had not heard the ending would refuse the failover after the destination's crash. A boot that meets a reservation waits its 3 s for that.
- The 3 s also stay for sources of b1b81e6d, which reserve nothing, and for a destination whose source has died.
- A reservation is a lock, so it would stop a VMM that locks a whole image from resuming. Such an image gets none.

The cost: a failover beside a stuck move has to end the source's VMM first.

**What is left.** A boot gets in after 3 s if the storage has dropped the reservation, or the boot has b1b81e6d's library and is no QEMU. The tests of stale copies now get their boots in by dropping it.

**Tests.** [test_fence_reservations.py](../../../tests/fence/test_fence_reservations.py), [test_fence_blackouts.py](../../../tests/fence/test_fence_blackouts.py), `test_a_supervisor_does_not_get_into_the_blackout_of_a_later_move` in [test_departures.py](../../../tests/boot_guard/test_departures.py), and `test_no_boot_gets_in_between_the_stop_of_a_move_and_its_save` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
