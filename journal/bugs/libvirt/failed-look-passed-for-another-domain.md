# A domain that the agent cannot look at passes for another

**Fixed.** Cost: while the agent cannot read a QEMU's command line, another domain of a kept domain's name bars `retry`, as the same domain would. The order is accepted again while that domain runs and the agent can see it.

Found by an independent tester. A source kept a domain whose QEMUs had both died, and the domain was restored there from an older save. `/proc` had `hidepid=noaccess`. `retry` was accepted, and the guest ran on both hosts.

**Cause.** A failed look was answered as "another domain". That is the careful answer before a handover, which then waits for an operator. But the guard of the operator's order took it for proof, and skipped all its evidence.

**Fix.** The answer has a fourth value, unknown. It holds a handover up as before, and excuses nothing.

**What was not done.** The first plan was to refuse every order after a failed look. But a `take-back` looks at the move's own QEMU, so on such a host none would ever be accepted.

**Test.** `test_a_domain_that_the_agent_cannot_look_at_does_not_pass_for_another` in [test_libvirt_namesakes.py](../../../tests/libvirt/test_libvirt_namesakes.py).
