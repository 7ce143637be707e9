# `take-back` is refused for a domain that never ran at its destination

**Fixed.** Cost: the source hears of an unclaimed handover only once the resume has begun. If the link is cut before that, and the domain then runs, only the operator's word guards a `take-back`, as for any destination that was never heard.

Found by an independent tester of the last fixes. The source's QEMU dies after the save, so the domain is handed over unclaimed, and waits for the destination's libvirt. That host then loses its agent and its QEMU together, as in a loss of power.
The source has all of the domain, which has not run since. But `take-back` says "beta has said that it runs the VM, so this copy is stale", and `retry` that an attempt is under way. Only `abandon` is left, which loses the domain's memory.

**Cause.** The source notes `peer_has_owned` when the destination says that it owns the VM, and takes that for a run. Since [an unclaimed domain waits for libvirt](../libvirt/libvirt-ended-an-unclaimed-domain.md), the two can be far apart. The proof that it never ran was in the ledger, which went with the agent and the QEMU.

**Fix.** A destination that takes a manager's VM without a claim goes on saying `Paused` until its resume has begun, as it does to an older source. The operator's word then counts. A take-over is still told at once.
The model has that step now. It allows nothing new, since the network could always lose that word.

**What is left.** A domain that libvirt has claimed is said to be owned as its resume is ordered, like any VM. A loss of power in that moment, some milliseconds, still looks like one just after it.

**Tests.** `test_a_domain_that_never_ran_at_its_destination_is_brought_back_without_its_word` in [test_libvirt_last_steps.py](../../../tests/libvirt/test_libvirt_last_steps.py), and `Unclaimed.*`.
