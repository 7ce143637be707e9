# A domain that came back from a dead destination stayed paused

**Fixed.** No cost. It needs today's adapter at the source.

Found by an independent tester. The destination's QEMU was killed after the handover, as it waited for its fence. The agents gave the domain back, but nothing ran it, and a drain said that it "may have been lost".

**Cause.** libvirt's `cont` at the source came before the agent's news. `Departure::answer_desertion` refused it, since the domain was handed over, and forgot it. The adapter leaves the start of a whole domain to libvirt, which asks only once.

**Fix.** The refusal is remembered, and `stay()` gives that `cont`, unless a `stop` has come since. libvirt has given up any leases by then.

**What failed.** We first held that `cont` until the domain had arrived or come back. A tester showed that it then blocked libvirt's monitor for as long as the destination's host was down.

**Test.** `ADomainThatComesBackAfterLibvirtsContWasRefusedIsRun` in [departure_test.cc](../../../src/vmm/libvirt/departure_test.cc).
