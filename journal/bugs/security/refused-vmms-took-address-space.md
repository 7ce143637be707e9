# VMMs that were about to be refused filled the agent's address space

**Fixed.** Cost: none.

Found by going through what the threat model did not defend. Six processes that kept attaching files of holes, nearly all refused, drove the agent to all of its 128 TiB, and some 33,000 mappings failed. Any allocation of the agent's could have been among them, though twenty honest VMMs all got in.

**Cause.** A VMM's memory was mapped as its Attach was read, and judged later. A file that it passed as its ledger was mapped whole.

**Fix.** Memory is mapped as the VMM is admitted, under the lock that keeps the bounds. No more of a ledger is mapped than any could need. Under the same flood the peak was what had been admitted, and no mapping failed.

**Test.** `test_a_vmm_that_is_turned_away_takes_no_address_space_meanwhile` in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py).
