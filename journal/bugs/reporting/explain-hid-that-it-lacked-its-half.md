# `explain` said that nothing was missing when a restart had lost its half

**Fixed.** Cost: none.

Found by the audit's recorded histories, in about 1 move of 70. After a restart on a bad disk, or before the first recording was saved, both hosts gave no passes at all, and `"missing": []`.

**Cause.** An agent concluded that it had restarted from finding an earlier recording.

**Fix.** It concludes that from having been handed the ledger by a VMM.

**Test.** `test_it_says_that_it_lacks_what_a_restart_has_lost` in [test_explain.py](../../../tests/reporting/test_explain.py).
