# A restart lifted an operator's cap on a managed move

**Fixed.** Cost: one word in the ledger, of the same version.

Found by an independent tester of the core. After a restart the move was uncapped.

**Cause.** The manager's unchanged order counted as a change of mind.

**Fix.** Its last rate is in the ledger.

**Test.** `test_an_operators_cap_on_a_managed_move_outlives_the_agent`.
