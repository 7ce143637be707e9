# `pageferry_migrations_total` counts a move twice, or never

**Fixed.** Cost: that counter no longer has the result `unknown`, which is in `pageferry_migrations_unknown_total`. No packaged alert used it.

Found by an independent tester, in 17 of 436 sums of recorded histories.
- After `abandon` of one attempt and then `retry`, the destination counts both `unknown` and `completed`.
- A source that has lost its ledger, and has to ask for the ending, counts nothing.

**Cause.** Each place that closes a record counts for itself. `Stores::stop_awaiting_source` does so for an attempt, and `Farewells::ask` does not. And `unknown` was counted as an ending, which it is not.

**Fix.** `History` tells the metrics of a record's first ending, and apart from that of its first `unknown`. The five places that counted are gone.

**The first fix was wrong.** It counted only the first outcome, so a move that completed stayed counted as `unknown`, and its test demanded that. It was meant to keep the released series. The tester's own case still failed, and now passes.
Two readers found slips in the second: the new counter did not begin at 0, and a move by QEMU that was `unknown` no longer raised `PageferryMovedByQemu`. Both are mended.

A move that was `lost` and is then completed by `take-over` stays counted as lost, since that was an ending.

**Tests.** `test_a_move_counts_once_though_an_attempt_was_abandoned` and `test_a_move_counts_though_its_source_has_lost_the_ledger`.
