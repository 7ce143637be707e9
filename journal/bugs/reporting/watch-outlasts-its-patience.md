# A watch without a planner outlasted both `--patience` and `--deadline`

**Fixed.** Cost: a watch now ends with 3 if a failover takes longer than `--patience`. The drain or rollout goes on.

Found by an independent tester of the operator's side.

**How it showed.** Both planners died, and `drain --deadline 3s --patience 2s` waited for ever.

**Cause.** A watch took no account of its patience.

**Fix.** Both kinds of watch do.

**Tests.** `test_a_watched_drain_waits_for_a_planner_no_longer_than_its_patience`.
