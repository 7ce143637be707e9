# A VMM that flipped bits in its ledger crashed the agent

**Fixed.** Cost: none.

Found by the audit: `check failed: !full()` at the source, within three moves.

**Cause.** The fault scheduler read the settled blocks from the shared ledger twice, to see that a piece fits its batch and to take it. If they differed, the batch overflowed.

**Fix.** The piece that was taken is what counts, and is put back if it is too large. The bitmaps are still read from shared memory. A private copy would rule the whole class out, and was not tried.

**Test.** `test_a_vmm_that_flips_bits_in_its_ledger_cannot_crash_the_agent` in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py).
