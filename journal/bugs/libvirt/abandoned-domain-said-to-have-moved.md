# `pageferry migrate` said that an abandoned domain had moved

**Fixed.** Cost: none.

Found by an independent tester.

**How it showed.** An order moved a paused domain. The destination lost power just after its libvirt had finished, so `virsh` succeeded. After an `abandon` at the source, the watch exited with 0 and said "QEMU's own migration moved it". The domain was nowhere.

**Cause.** A command that has succeeded, with the domain gone, overrode any ending of the agent's own migration but `lost`, since libvirt may have fallen back on QEMU's. But libvirt is done with a paused domain before the agents have handed it over.

**Fix.** It overrides `unknown` only if pageferry has not offered the domain since the order.

**Test.** `test_a_paused_domain_that_was_abandoned_is_not_said_to_have_moved`.
