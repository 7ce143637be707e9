# A drain that had lost a VM succeeded, and said nothing

**Fixed.** Cost: such a drain exits with 13 until the host is uncordoned, and stands still if only the host that lost the VM has room.

Found by the audit.

**How it showed.** The destination's VMM died in postcopy. The drain printed `a is drained.`, and exited with 0.

**Cause.** A setback was forgotten with its VM, and endings were judged only in a rollout.

**Fix.** The host's mark keeps the VMs that its drain has lost, and those whose ending is unknown until a host shows them.
The drain sends no more to a host that has lost one.

**Tests.** `test_a_drain_that_has_lost_a_vm_does_not_succeed`, `Drain.TellsOfALostVmUntilItIsEndedAndSendsNoMoreThatWay`,
`.TellsOfAVmWhoseEndingIsUnknownUntilItShowsUp`.
