# One VMM could attach any number of times

**Fixed.** Cost: a ninth VMM of one name is turned away, as is one that brings that name over 16 TiB, or an idle one that brings the host over 64 TiB.

Found by the audit. With files that were all holes a tenant filled the agent's address space, and a guest in postcopy could not attach again. With one old ledger it took all 32 places for migrations.

**Cause.** Only running and waiting VMMs were checked for a twin.

**Fix.** Those bounds hold in any state. They also keep one tenant far from `vm.max_map_count`. Memory is [no longer mapped](refused-vmms-took-address-space.md) to judge a VMM.

**Test.** The three tests of many attachments in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py).
