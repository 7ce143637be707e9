# No planner was elected after etcd was restored key by key

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The copy of `/pageferry/CELL/planner` had no lease. Both planners stood by for good, and logged nothing.

**Cause.** A planner asked only whether the key exists.

**Fix.** It takes a key that has no lease.

**Tests.** `test_a_planner_is_elected_though_its_key_was_copied_without_a_lease`.
