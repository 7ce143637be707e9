# Disks without ids were compared with each other

**Fixed.** Cost: such a disk is compared only if both hosts give its image one name.

It came with [the comparison of disks](../../decisions/comparing-disks.md), whose tester found it.

**How it showed.** A sound move was refused, since the destination's script had another `-device` before two `ide-hd`.

**Cause.** Those have no address, and QEMU's name for a device without an id is its place in the command line.

**Fix.** The name of its image stands in.

**Test.** The first in [test_qemu_image_limits.py](../../../tests/qemu/test_qemu_image_limits.py).
