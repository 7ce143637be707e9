# A stalled QEMU still had its blocker when the ending was told

**Fixed.** Cost: `pageferry_wants_log()` in the C API. A resume at the source is answered only once QEMU's settings are back.

Found by the audit, among the limits that the documents admitted.

**How it showed.** A move was cancelled or failed while the source's QEMU was stalled for over 2 s. `savevm` or `migrate` was then refused after `status` had told the ending, until the adapter had caught up.

**Cause.** Only the library's thread for callbacks could turn the log off and lower the blocker, and the agent waits 2 s for it.

**Fix.** `savevm`, `migrate`, their other forms and `query-migrate` first look in the ledger, where the agent notes an ending before it tells anyone. If the move has ended, they turn the log off themselves, on QEMU's main thread. A `collect` that wakes up later takes no mark, and fails.
They still refuse if that one thread is stalled for over a second within the very call that clears the marks, since the copy would then be wrong.

**Not chosen.** To wait for longer would let a QEMU that hangs keep its move from ending.

**Tests.** `test_a_stalled_qemu_has_no_blocker_once_the_ending_is_told`, `test_a_stalled_qemu_takes_a_snapshot_once_the_ending_is_told`. With all of QEMU stopped, the old adapter won the race in both runs, so only the cases that hold its thread fail without the fix.
