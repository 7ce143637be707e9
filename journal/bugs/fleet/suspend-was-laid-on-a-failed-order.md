# A user's suspend is laid on an order that has failed

**Open.** It came with [the one rule for a domain's fate](../../decisions/domain-fate.md), whose tester found it.

**How it shows.** Somebody says `virsh suspend` while a drain's command fails before it has reached libvirt. The rollout pauses for a VM that is `STILL PAUSED`. With private memory the drain exits with 13, though its next order completes.

**Cause,** by reading. `fate_of` takes any stop within an order's time for the move's.

[A patch](suspend-was-laid-on-a-failed-order.patch) has a cure for part of it, and a test. It has not been through a whole run.
