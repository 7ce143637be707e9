# With several cells, `uncordon --forget` could not be repeated

**Fixed.** Cost: none.

Found by an independent tester: the second exited with 4.

**Cause.** The command first looks for the cell that lists the host, and none does any longer.

**Fix.** It then gives the order to all cells. Only the planner that has forgotten the host takes it.

**Test.** `test_forgetting_a_host_can_be_repeated`.
