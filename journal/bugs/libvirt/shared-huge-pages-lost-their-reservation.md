# A second domain took the huge pages of the first, which then crashed

**Fixed.** In QEMU's own postcopy, one page at a time is still unreserved for the microseconds between two system calls.

Found by an independent test. A guest on private huge pages reported its free pages, a second domain started on them, and the first crashed when it used its memory. A boot during QEMU's own postcopy did the same.

**Cause.** The emulator shares huge pages. Linux keeps a discarded page reserved for a private mapping, but gives one of a shared file back to the pool.

**Fix.** The adapter's `fallocate64()` drops a balloon's discards of the backends that the emulator has shared. No other domain could have used those pages anyway. QEMU's postcopy needs real holes, so each page is punched and at once reserved again by a shared mapping. If another process was quicker, the domain's log says so.
A backend that is defined as shared, and that of a virtio-mem, are discarded as before.

**Cost.** Pages that the guest has reported keep their contents, so QEMU's own migration and a save carry them. Postcopy makes three system calls for each page that it discards.

**Not chosen.** `ram_block_discard_disable()` does not stop postcopy's discards, and would refuse a virtio-mem that is plugged in later.

**Tests.** The two `test_private_huge_pages_stay_reserved_*` in `tests/libvirt/test_libvirt_private_memory.py`.
