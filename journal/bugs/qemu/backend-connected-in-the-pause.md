# A disk's backend that connected in the pause wrote zeros over the guest's data

**Fixed.** Cost: a disk's backend that connects to a paused VM hears nothing from QEMU until the VM runs.

**How it showed.** An independent test had a guest queue writes while its qemu-storage-daemon was down. The destination's daemon came back after the state was loaded, with memory still on its way. It wrote buffers that had not arrived, and confirmed them. The move said `completed`.

**Cause.** We held `cont`, and counted on rings to start with the guest. But `vhost_user_blk_connect` starts them if the guest has ever started the device, whether or not the VM runs. A saved source had the same hole, and so had a VM that was paused before its move.

**Fix.** The adapter wraps the method by which every socket chardev tells its user of an event. While the VM's devices are stopped, a disk does not hear that its socket has opened. It hears of that just after they have started. If the socket closes first, the disk hears of neither.

| option | why not |
| --- | --- |
| Load the state only once all memory is placed | It lengthens the pause, and the destination would still write the disk before the handover |
| Swap the device's own handler, as for USB | After a hang-up QEMU sets that handler anew from a bottom half, which may run after the swap |
| Hold the close too | The device would start on a new connection with which it has agreed nothing |

A card needs none of this, since virtio-net asks whether the VM runs.

**Not ours.** With either mover, the disk of a QEMU 7.2 stood still after a new connection in that test. So the tests use QEMU 10.

**Test.** `test_a_disk_that_connects_in_the_pause_starts_only_with_the_guest` in `tests/libvirt/test_libvirt_vhost_user_backends.py`.
