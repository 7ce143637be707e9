# The tests' relay left a connection open when it cut the link

**Fixed.** Cost: none. The product was right.

Found by CI under ThreadSanitizer, once. `test_a_preparing_destination_confirms_only_a_cancel_that_the_source_has_heard` cut the link and expected a cancel to stay unanswered. The logs show that the source heard it, and agreed.

**Cause**, by reading. The cut listed the connections on the test's thread. One that the relay had just accepted was not listed yet, and so was spared.

**Fix.** The cut is made on the relay's own thread, after such a connection has begun. No test's assertions or timing changed.

**Test.** That one, in [test_orders.py](../../../tests/handover/test_orders.py), which meets the race only by chance.
