# The packaged mover could never move a paused domain

**Fixed.** Cost: none.

Found by an independent tester of the libvirt connector.

**How it showed.** One paused domain kept its host from being drained: "post-copy migration is not supported with non-live or paused migration".

**Cause.** `move-domain` passed `--postcopy` for every domain on pageferry.

**Fix.** It asks libvirt for the domain's state, and leaves the flag out for one that is paused.

**Test.** `test_and_one_that_is_paused` in [test_libvirt_postcopy_orders.py](../../../tests/libvirt/test_libvirt_postcopy_orders.py).
