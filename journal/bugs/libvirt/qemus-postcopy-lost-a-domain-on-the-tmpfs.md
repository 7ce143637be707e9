# QEMU's own postcopy lost a domain on the emulator's tmpfs

**Fixed.**

Found by an independent test, in 2 of 97 moves while the kernel compacted memory. The guest read zeros, `UFFDIO_COPY` failed with `EEXIST`, and the postcopy could not be resumed.

**Cause.** QEMU drops each stale block by punching a hole. On the tmpfs that block is part of a huge page. If anything holds the page just then, Linux cannot split it, zeroes the block, and reports success. The guest then takes no fault there.

**Fix.** The adapter stands in for `fallocate64()`. While QEMU discards for postcopy, it looks whether each hole is there. If not, it copies the rest of the huge page, punches all of the page, which no holder can prevent, and writes the rest back on small pages. The guest is not running then.
That does not depend on how the stream reaches QEMU, or on a key.

**Cost.** A few system calls for each range that QEMU discards, and a copy of 2 MiB for each page that is held.

**Not chosen.** `MADV_NOHUGEPAGE` from the first byte would slow every arrival that permits postcopy, and all memory would have to be collapsed afterwards. Trying the punch again would wait for ever on a lasting holder.

**A wrong guess.** The first version took QEMU's state "advise" to mean that the guest is not yet running. QEMU stays in that state for good if the migration ends in precopy, so a balloon's discard could have had a page replaced under a running guest. The run state now counts too.

**Test.** `test_qemus_postcopy_brings_a_domain_whose_huge_tmpfs_pages_cannot_be_split` in `tests/libvirt/test_libvirt_private_memory.py`, which holds every page in a pipe.
