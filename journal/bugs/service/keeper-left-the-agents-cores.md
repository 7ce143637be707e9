# A keeper ran on cores that were set aside for guests

**Fixed.** Cost: none.

Found by CI, in [the cure that brought the keeper](../ownership/restart-drops-the-only-copy.md).

**Cause.** A keeper was started as an operator's command is, on all cores. So was the thread that waits for it.

**Fix.** Both keep the agent's cores.

**Test.** `test_each_thread_of_the_link_that_spins_has_a_core_to_itself`.
