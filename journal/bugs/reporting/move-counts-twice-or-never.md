# `pageferry_migrations_total` counts a move twice, or never

**Open.** No cure was tried yet.

Found by an independent tester, in 17 of 436 sums of recorded histories.
- After `abandon` of one attempt and then `retry`, the destination counts both `unknown` and `completed`.
- A source that has lost its ledger, and has to ask for the ending, counts nothing.

**Cause.** Each place that closes a record counts for itself. `Stores::stop_awaiting_source` does so for an attempt, and `Farewells::ask` does not.

**What is left to try.** Count in one place, when a record first gets an ending. A counter cannot fall, so `unknown` may need one of its own.

**Tests.** `test_a_move_counts_once_though_an_attempt_was_abandoned` and `test_a_move_counts_though_its_source_has_lost_the_ledger` are expected to fail.
