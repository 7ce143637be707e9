# A drain said "may have been lost" of a domain that never ran on its host

**Fixed.** Cost: each order that is refused meanwhile counts as a failed move of a rollout.

Found by an independent tester.

**How it showed.** A host was drained while QEMU's own migration was bringing it a domain. The planner ordered that copy on. The first move was aborted, and the drain exited with 13.

**Cause.** The agent took the order, and could not explain why the domain had then gone.

**Fix.** It refuses an order while libvirtd has an incoming job for the domain.

Another tester found two gaps. libvirtd lists a domain until it has noticed that its QEMU has exited. So an order was still taken while libvirtd was down, or just after somebody else's move had completed, which then seemed `unknown`. Now the agent also refuses if that QEMU has exited, or may be arriving while libvirtd is silent.

That cure took a process that /proc does not show for one that had exited, so under `hidepid` it refused every order. Its second reader saw that. The kernel is now asked, as `Domains.AQemuThatProcDoesNotShowHasNotExited` checks. No real `hidepid` was tried.

**Tests.** `test_neither_host_takes_an_order_for_a_domain_that_is_moving` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py), and two in [test_edges_of_a_move.py](../../../tests/libvirt/test_edges_of_a_move.py).
