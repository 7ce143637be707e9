# After a completed postcopy, the source kept its copy and a job for good

**Fixed.** Cost: one more event a second, until libvirt ends that QEMU.

Found by the audit. The guide had admitted one form of it.

**How it showed.** virsh died as postcopy ended. The source listed the domain as `paused (post-copy failed)`, and kept its huge pages.

**Cause.** libvirt ends such a job only on a "completed" that comes after it has given the move up, and the proxy sent that once. QEMU's own postcopy ends the same way.

**Fix.** The proxy repeats it. The chaos's referee no longer destroys such a copy, so one that stays fails the run.

**Test.** `test_the_source_lets_go_of_a_domain_whose_virsh_died_as_postcopy_ended`.
