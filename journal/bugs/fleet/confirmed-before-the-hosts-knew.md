# A drain and a pause were confirmed before the hosts knew of them

**Fixed.** Cost: the answers can take one more round trip to a host.

Found by an independent tester.

**How it showed.** The planner's packets to a host took half a second or more. A move to it that began after `drain --detach` had returned completed. And a rollout's move began after `rollout pause` had returned.

**Cause.** Only `cordon` waited for the host's door, and nothing waited for orders that were on their way.

**Fix.** `drain` waits as `cordon` does. `pause` and `abort` wait until such orders are answered or void.

**Test.** [test_orders_on_their_way.py](../../../tests/fleet/test_orders_on_their_way.py).
