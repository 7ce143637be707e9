# A domain that uses its video memory no longer moved

**Fixed.** Cost: a domain that uses over 48 MiB of such memory moves by QEMU's own migration. A domain that has more than that, as with a QXL card, has it read once as a move begins, while the guest runs.

Found by an independent test.

**How it shows.** A guest has written 80 MiB to libvirt's default QXL card, or as much to a large VGA card. Its verdict is `pageferry`, but the move fails in the pause with "the VM's state exceeds 64.0 MiB", and the domain stays. virsh may show only that the destination's QEMU has exited. Without pageferry it moves.

**Cause.** RAM that is no memory backend travels as device state, which is limited. Only `Machine::save` measures it, when it is too late to leave the move to QEMU.

**Fix.** `check_private_ram_fits` counts the pages of those RAM blocks that are not zeros, for the verdict and as each move begins. The last quarter of the limit is left for the devices themselves and for what the guest writes until the pause. Going by the blocks' size would be simpler, but would take every domain with a default QXL card from pageferry.

**What is left.** The verdict is worked out anew only after a job or a change of devices, so it can say `pageferry` of a domain that QEMU will move. A guest that fills over 16 MiB more during precopy can still fail that move, and the next goes by QEMU. Without libvirt there is no other mover, and the limit stays.

**Test.** `test_a_domain_that_uses_its_video_memory_moves` in [test_libvirt_needless_refusals.py](../../../tests/libvirt/test_libvirt_needless_refusals.py).
