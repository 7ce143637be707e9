# A manager's leave to slow the guest was read only from its first order

**Fixed.** Cost: none.

Found by an independent tester of the core. A guest was still slowed after its manager had withdrawn `PAGEFERRY_ALLOW_THROTTLE`, and never if that came later, though each call holds all the orders.

**Cause.** The flag went into the ledger as the move began, and was not among the terms that each order brings.

**Fix.** It is now, and the ledger follows it.

**Test.** `test_a_guest_is_slowed_only_while_its_manager_allows_that` in [test_manager.py](../../../tests/handover/test_manager.py).
