# A domain that uses its video memory no longer moves

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** A guest has written 80 MiB to libvirt's default QXL card, or as much to a large VGA card. Its verdict is `pageferry`, but the move fails in the pause with "the VM's state exceeds 64.0 MiB", and the domain stays. virsh may show only that the destination's QEMU has exited. Without pageferry it moves.

**Cause.** RAM that is no memory backend travels as device state, which is limited. Only `Machine::save` measures it, when it is too late to leave the move to QEMU.

**A fix to try.** Add up what those RAM blocks hold before the move, and give a domain near the limit to QEMU's own migration. Going by their size would be simpler, but would take every domain with a default QXL card from pageferry.

**Test.** `test_a_domain_that_has_filled_its_video_memory_moves` in [test_libvirt_needless_refusals.py](../../../tests/libvirt/test_libvirt_needless_refusals.py) is expected to fail.
