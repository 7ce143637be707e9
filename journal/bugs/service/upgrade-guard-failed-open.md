# The guard against other ledgers passed when the agent did not answer

**Fixed.** Cost: such an upgrade is also refused while the agent is down and a VMM holds the ledger of a move that has ended, or while a record waits to be abandoned.

Found by an independent tester of what operators do. With the agent down in postcopy, a version that cannot read the ledger was installed.

**Cause.** The script took no answer for "no migration".

**Fix.** Without an answer it looks whether any process holds a ledger. With one, it also counts moves whose VMM is not attached.

**Test.** `test_a_package_with_other_ledgers_is_not_installed_during_a_migration` in [test_packaging.py](../../../tests/service/test_packaging.py).
