# `pageferry_migrations_total` counts a move twice, or never

**Fixed.** Cost: a move that was counted as `unknown` stays so, though its true ending comes later.

Found by an independent tester, in 17 of 436 sums of recorded histories.
- After `abandon` of one attempt and then `retry`, the destination counts both `unknown` and `completed`.
- A source that has lost its ledger, and has to ask for the ending, counts nothing.

**Cause.** Each place that closes a record counts for itself. `Stores::stop_awaiting_source` does so for an attempt, and `Farewells::ask` does not.

**Fix.** `History` tells the metrics when a record first gets an outcome, and the five places that counted are gone.

**What was not chosen.** The tester's case wanted `completed` alone after `abandon` and `retry`. A counter cannot fall, and nobody knows at the `abandon` whether a `retry` will follow. Not counting `unknown` would leave a move that is abandoned for good uncounted. A counter of its own would silence alerts on the released series.

**Tests.** `test_a_move_counts_once_though_an_attempt_was_abandoned` and `test_a_move_counts_though_its_source_has_lost_the_ledger`.
