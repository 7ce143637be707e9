# A restart forgot an accepted `postcopy`

**Fixed.** Cost: one byte in the ledger, of the same version.

Found by the audit, twice. With one channel down the order exited with 0, and after a restart precopy went on.

**Cause.** The order was not in the ledger.

**Fix.** It is, also for a move with a cap.

**Test.** `test_an_order_to_switch_over_outlives_the_agent`.
