# Orders that came together passed the limit of 32 moves

**Fixed.** Cost: none.

Found by an independent tester: 48 of 48 calls at once began their moves.

**Cause.** The moves were counted before the lock under which one begins.

**Fix.** They are counted again under it.

**Test.** [test_many_orders.py](../../../tests/service/test_many_orders.py).
