# `abandon` at the destination destroyed both copies of a domain that only waited for libvirt

**Fixed.** Cost: a manager's VM that has been handed over and has not run is given up at its destination only by ending its VMM.

Found by an independent tester of the last fixes.

**How it showed.** The source's QEMU died at the offer, and the destination's libvirtd was slow. The destination said that its resume kept failing, for which the runbook offers to give up. `abandon` was accepted, both hosts said `lost`, and the source dropped a whole copy that had never run again. Left alone, the move completed.

**Cause.** [An earlier fix](libvirt-ended-an-unclaimed-domain.md) has the adapter put that resume off by failing it. A resume that fails lifts every guard of `abandon`.

**Fix.** `abandon` is refused for a manager's VM that is owned here and has provably not run. The status now says that it waits for libvirt.

**Tests.** `test_a_domain_that_waits_for_libvirt_cannot_be_abandoned`, and `Unclaimed.ItCannotBeAbandonedWhileItsVmmPutsTheResumeOff`.
