# qemu-storage-daemon finishes a read after its queue has stopped

**Open.** [The test of vhost-user](../../../tests/libvirt/test_libvirt_vhost_user.py) failed 2 of 50 runs on crowded cores, which is 2 of about 100 moves. Each time the source's daemon, of QEMU 7.2, said `Error writing eventfd`.
In one, verifying found 64 blocks that the dirty log had missed, which without it would have arrived stale. In the other the guest stopped answering at the destination.

**Cause, inferred.** A move counts on the backend to be done with a queue when it answers QEMU's request to stop it. The daemon seems to answer with reads still in flight. It then writes their data after the last scan, and cannot tell the guest.
[The hints](hints-stopped-a-vhost-user-queue.md) had probably hidden this, by stopping the queue a little before the pause.

QEMU's own mover stops the queue in the same way, so it should have the same fault. It passed 100 moves, unverified, which does not tell 0% from 2%.

**Not tried:** QEMU 10's daemon; a backend that is slowed, to show it in every run and with both movers; waiting after the stop until the used ring has caught up; and leaving vhost-user disks to QEMU's mover.
