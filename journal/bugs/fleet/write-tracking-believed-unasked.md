# The kernel's write tracking was believed unless a VMM said otherwise

**Fixed.** Cost: a VMM with no dirty log has all its memory compared after the pause, until it sets the new `PAGEFERRY_TRACKED_WRITES`. An older library refuses that flag. A VMM that is running keeps the library, and so the default, that it started with.

Found by the audit, among the limits that the documents admitted.

**How it showed.** A write through a second mapping or into a pinned page, or a hole in part of a page, arrived stale, unless the VMM's author had known to set `PAGEFERRY_UNTRACKED_WRITES`.

**Cause.** What nobody had declared was taken for safe.

**Fix.** Comparing is the default, and a VMM has to vouch for tracking. Only the library changes: the flag on the socket means what it did.

**Tests.** `AttachTest.WriteTrackingIsNotBelievedUnasked`. The guest of `test_writes_that_the_kernel_cannot_track_arrive` now sets no flag at all, and that test fails with the old library.
