# A user's suspend was laid on an order that had failed

**Fixed.** It costs nothing. It came with [the one rule for a domain's fate](../../decisions/domain-fate.md), and an independent tester found it.

**How it showed.** Somebody said `virsh suspend` while a drain's command failed before it had reached libvirt. The rollout paused for a VM that was `STILL PAUSED`. With private memory the drain exited with 13, though its next order completed.

**Cause.** Any stop within an order's time counted as the move's. But a command may run for long before and after the transfer that it leads to, or lead to none.

**Fix.** Only a stop within a transfer's own time counts. A domain that libvirt itself holds paused for a migration still makes the order `unknown`.

**Failed attempt.** A draft passed over orders that nobody had carried. It still blamed the move for a suspend just before or after a try that failed.

**Test.** `test_a_suspend_is_not_laid_on_an_order_that_fails` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
