# A paused domain without a dirty log is refused

**Partly fixed.** No cost.

Found by reading, when the log of a vendor's QEMU ceased to be believed. An independent tester found the rest.

**How it shows.** The move fails with "it can move only with --postcopy", which libvirt does not permit for a paused domain. The domain stays.

**Cause.** The adapter asked every domain for a log or for postcopy, though one that stands still can be compared in its pause.

**Fix.** One that was suspended on this host needs neither.

**What is left.** The adapter knows that only by libvirt's `stop`. So a domain that has arrived paused, or was created or restored so, is still refused. No cure was tried.

**Tests.** `test_a_suspended_domain_needs_no_dirty_log`, and the one after it, which is expected to fail.
