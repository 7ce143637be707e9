# A cancelled move became `unknown` if the domain was then saved or shut down

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** A drain's move was aborted, and a `virsh save` that had waited behind it ran. The drain said that the domain may have been lost.

**Cause.** The command had failed and the domain had gone, and that overruled the agent's own `cancelled`.

**Fix.** A try that ended before the pause stands, if this agent has run since the order and so knows of every try. After a restart, [its QEMU has to have told the new agent](adopted-order-was-judged-late.md).

**Tests.** `test_a_cancel_stands_though_the_domain_is_shut_down_before_the_command_exits` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
