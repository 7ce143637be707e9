# A stalled QEMU still has its blocker when the ending is told

**Open.** No cure was tried in code.

Found by the audit, among the limits that the documents admit.

**How it shows.** A move is cancelled or fails while the source's QEMU is stalled for over 2 s. `savevm` or `migrate` is then refused after `status` has told the ending, until the adapter has caught up. Nothing is lost, and the command can be given again.

**Cause.** Only the adapter can lower the blocker, and the agent waits 2 s for it.

**Not chosen.** To wait for longer would let a QEMU that hangs keep its move from ending.

**Test.** `test_a_stalled_qemu_has_no_blocker_once_the_ending_is_told` is expected to fail.
