# A resize left the hash of a sector that was gone

**Fixed.** Cost: after `block_resize`, none of that VM's disks is compared by its last writes until the guest writes it again.

Found by an independent test, before any release. A raw image was cut short and grown again, and a move onto an exact copy failed with "lacks the VM's last writes".

**Cause.** [The adapter's hook](../../decisions/last-writes-identify-a-disk.md) hears of writes, zeroings and discards, and not of a truncation.

**Fix.** It forgets all sectors after that command. HMP's `block_resize` passes by it, and a later write pushes such a sector out.

**Test.** `test_a_copy_of_an_image_that_was_cut_short_and_grown_again_is_accepted` in [test_other_volumes.py](../../../tests/qemu/test_other_volumes.py).
