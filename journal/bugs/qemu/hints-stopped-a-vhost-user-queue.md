# Gathering hints stopped a vhost-user queue, and could end the VM

**Fixed.** It was never released.

**How it showed.** A test of a disk on qemu-storage-daemon failed once in a whole run: the daemon said `Error writing eventfd`, and QEMU aborted as our dirty log came on. So the VM was lost as its move began.
On crowded cores that test failed 15 times in 92, and then once in 24 with that very message. With QEMU's own mover, 50 runs of two moves each passed.

**Cause.** The adapter asks `x-query-virtio-queue-status` where each ring lies, so that the destination can fetch those pages first. For a vhost device, QEMU answers by asking the backend for the ring's base,
and in vhost-user that request *stops* the ring. The daemon closed its eventfd, a read that was in flight then found it gone, and the daemon hung up. That account of QEMU and the daemon is from memory, and fits both symptoms.

The question had been asked just before the pause, where it did little harm. 184a75bb moved it to the start of the dirty log, to shorten the pause. From then on the guest's disk stood still for all of precopy.
The test did not see that, since it looked only before and after a move that took a second.

**Cure.** A VM with vhost-user gets no hints, and neither does one whose devices cannot be listed. It moves whole before it runs, so it needs none.

**Test.** [The test](../../../tests/libvirt/test_libvirt_vhost_user.py) now requires reads of the disk during a slow precopy, and after its abort. The old programs failed it, by the same crash. With the cure, no crash came in 50 crowded runs, but two failed for [another reason](storage-daemon-writes-after-the-stop.md).

**What we guessed wrong.** At first we took it for a bug of the daemon's, which any mover would meet. And we had taken a command named `query` to change nothing.
