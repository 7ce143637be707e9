# A stray boot in precopy barred the orders that would have saved the VM

**Fixed.** Cost: one more write to the disk, after such a boot.

Found by an independent tester of [an earlier fix](../ownership/stale-copy-runs-after-a-later-run.md). An agent was restarted in precopy, and a VMM of the same name attached before the move's own, and was ended at once. When the move later failed in the pause, `retry`, `take-back` and `take-over` were all refused as stale, though that was the only copy.

**Cause.** Without the ledger the agent could not know that the VM had yet to pause, so it wrote the boot into the move's record. The pause made it forget only the note beside the socket.

**Fix.** It takes the boot out of the record as soon as the ledger shows that the pause is still to come.

**Test.** `test_a_boot_in_precopy_bars_no_retry` in [test_stale_copies.py](../../../tests/boot_guard/test_stale_copies.py).
