# A domain that was shut down before its move began "may have been lost"

**Fixed.** No cost.

Found by an independent tester.

**How it showed.** `virsh destroy` came between a drain's order and the start of precopy. The move ended as `unknown`, and the drain exited with 13.

**Cause.** A domain that had gone counted as having stayed only after a try that had failed. With no try at all, nothing spoke for it.

**Fix.** Its QEMU tells of every try. So the order has failed if that QEMU was heard when the agent took the order, and has told of none. For another emulator, or an order of an earlier agent, `unknown` is still all that can be said.

**Tests.** `DomainFate.ADomainThatHasGoneBeforeAnyTryHasStayedOnlyIfItsQemuWouldHaveTold` and `test_an_order_has_failed_if_its_domain_is_ended_before_any_try`.
