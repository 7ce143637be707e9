# `max-rate` with an empty name capped the whole host

**Fixed.** Cost: none.

Found by an independent tester of the operator's tools. A script whose variable was empty slowed every move of the host, and exited with 0.

**Cause.** An empty name and no name were the same to the command.

**Fix.** An empty name is an error of usage.

**Test.** `test_a_cap_on_a_migration_outlives_the_agent_and_can_be_lifted`.
