# A domain that came back from a dead destination stayed paused

**Fixed.** Cost: if libvirt gives a move without postcopy up just after the handover, virsh returns only when the agents have ended it. It needs today's adapter at the source.

Found by an independent tester. The destination's QEMU was killed after the handover, as it waited for its fence. The agents gave the domain back, but nothing ran it, and a drain said that it "may have been lost".

**Cause.** libvirt's `cont` at the source came before the agent's news. `Departure::answer_desertion` refused it, since the domain was handed over, and forgot it. The adapter leaves the start of a whole domain to libvirt, which asks only once.

**Fix.** That `cont` waits until the domain has either arrived or come back.

**Not chosen.** To remember the refusal, and run the domain later. libvirt would have given up its leases, and virsh would return with the domain paused.

**Test.** `LibvirtsContRunsAWholeVmThatComesBackAfterTheHandover` in [departure_test.cc](../../../src/vmm/libvirt/departure_test.cc).
