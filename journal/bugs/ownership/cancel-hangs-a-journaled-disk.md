# A cancel hung a journaled RBD disk for 30 s

**Fixed.** Cost: none.

Found by an independent test. With `journaling`, the source's first write after a cancel in the pause took 30 s.

**Cause.** The destination read a sector through librbd to prove its access. With a journal, a read takes RBD's exclusive lock. The destination then exited with that lock, and the source waited for its lease.

**Fix.** The destination asks for the first data object's size through librados, with QEMU's client. The header would not do, since the data may be in another pool.

**Test.** `test_a_destination_leaves_the_lock_of_a_journaled_image_to_its_source` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py).
