# The dirty log missed every write to virtio-pmem

**Fixed.** Cost: a VM with virtio-pmem no longer boots under `pageferry run`, and a domain with it goes by QEMU's own migration.

Found by the audit.

**How it showed.** The move said `completed`, and a word that was written in precopy had its old value.

**Cause.** Any backend that the guest sees was taken for RAM. QEMU logs only those that it would migrate itself.

**Fix.** The device is refused, and so is any backend that QEMU does not call migratable. Comparing would have moved it once, but the adapter marks all backends as migratable when it puts its settings back, which would change QEMU's own stream.

**Test.** A row of `test_an_unsafe_qemu_is_refused_with_the_reason`.
