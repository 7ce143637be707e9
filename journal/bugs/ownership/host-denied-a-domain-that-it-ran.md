# A host denied a domain that it was running

**Fixed.** Cost: the first question after a domain's start reads that QEMU's command line. A host whose agent cannot see libvirt's QEMUs in /proc answers "not yet" for every domain.

Found by an independent test. An unfenced domain moved from alpha to beta, and was restarted there with memory that stays private. It was then not attached. beta listed it, but answered alpha's question with "not here", and both hosts ran it. All agents were up.

**Cause.** The answer came from the attached VMMs alone, and by name.

**Fix.** The agent also looks at each domain whose QEMU holds its pid file, and goes by the UUID. If that list cannot be read, the answer is "not yet".

**What would have gone wrong.** A VM's way can lead back to the host that asks. The QEMU that is being booted there holds its pid file already, so that host would have said "it runs here", and refused every such boot. An agent now knows its own questions by their ids. Two hosts that boot one domain at the same moment see each other's QEMU, and both refuse.

**Test.** `test_a_host_owns_up_to_a_domain_that_is_not_attached_or_has_another_name` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
