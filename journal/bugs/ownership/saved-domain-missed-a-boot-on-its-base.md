# A saved domain was restored after a boot on its base

**Fixed.** Cost: one more entry in the mark of an overlay. A file that an earlier release has saved is not covered.

Found by an independent test. After an external snapshot and `managedsave`, another host booted the base from an old definition, and wrote it. `virsh start` then restored the old memory on that changed base.

**Cause.** Only pageferry's own pause noted how many copies the bases' marks had seen, and only its own load compared that. QEMU's streams did neither.

**Fix.** A stream that goes to a file notes the count too, and the first start after a restore compares it.

**Not for a migration by QEMU.** Its destination may have other files as bases, whose marks say more, and it first reads them after the stream. To refuse there would lose a domain in postcopy. The source watches its own bases meanwhile.

**A bug in that,** which its tester found. After a revert to an external snapshot with memory, the image that has the count is itself a base, and its own copies made the sum too large. Each revert but to a first snapshot was refused as stale. To compare only a top image's count cured that for one disk, and the next tester showed it with two. A base that names the saved state is now left out of the sum.

**Tests.** `test_a_saved_domain_is_stale_only_after_a_boot_on_its_base` and the one after it in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
