# With no thread to be had, a domain was killed as it arrived natively

**Fixed.** Cost: such a domain is attached to its agent only when it is next moved.

Found by the audit.

**How it showed.** A domain came by QEMU's own postcopy, into a QEMU that was at its cgroup's limit of tasks. That QEMU aborted, and neither host had the domain.

**Cause.** `adopt_vm` made a `std::thread` on the proxy's thread, which caught nothing. The failure would also have left all signals blocked.

**Fix.** `start_thread` returns an error, and each caller has a way on: the domain is attached later, or a page that was to be fetched ahead is fetched by the load.
[The page on the log](../qemu/unwritable-log-killed-qemu.md) has the rest of the class.

**Tests.** `test_a_domain_that_arrives_natively_needs_no_new_thread` fails on the old code, and `SafetyDeathTest.AThreadThatCannotBeHadIsAnError` needs no cgroup.
