# An order for a domain that was moving already hid the real move

**Fixed.** Cost: the refusal takes a second, since virsh may return a little before the agent has closed a move.

Found by an independent tester.

**How it showed.** `pageferry migrate` was accepted beside a `virsh migrate`. The domain's name then meant that order, so `cancel` was refused, and a completed move was called unknown.

**Cause.** The agent looked only for other orders, and preferred an order to any move that had begun before it.

**Fix.** Both hosts refuse the order. An open move of the agent's own also comes before an order that has ended.

**Tests.** `test_neither_host_takes_an_order_for_a_domain_that_is_moving` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
