# A VM that has a manager gets no second attempt

**Fixed.** Cost: such a copy holds its memory, and its host's drain, until an operator says `retry` or `abandon`, also after a `virsh destroy` of both QEMUs in the pause. The package's hook keeps up to two XML files for each domain's name.
An agent that finds the note of an offer waits for a keeper that is still there.

Found by the audit, as part of [a wider bug](../ownership/no-second-attempt.md), and again by the check of the promises. The source's VMM died after the pause, and the destination's died too or could not load the VM. The source had all of it, and discarded it.

**Cause.** Only a VMM with the migration's ticket can take the VM, and `virsh migrate` starts one only for a domain that runs at the source. So the source kept nothing.

**Fix.** The source keeps such a VM like any other, and forgets its offer as it leaves the attempt. [`await-domain`](../../../packaging/libvirt/await-domain) has libvirt start the QEMU: it gives `virsh restore` a saved image
that has the domain's XML, and one line in place of QEMU's stream. The proxy knows that line, and waits for its agent as in a move. The ticket comes from the UUID, as ever.
The domain arrives paused, since libvirt ends a QEMU that it fails to run within a restore, and not one that fails a `virsh resume`.

The note of the offer needed two changes. It goes before another attempt can begin, or a later agent would hand the VM to the first attempt too. And a new agent acted on it before the keeper had attached, and took the destination's refusal for the loss of the VM.

**A hole in that fix.** At first the restore lasted until the domain had arrived. An independent tester killed the destination's libvirtd meanwhile. The agents completed the move, and libvirtd came back and killed the QEMU that it had been restoring.
The restore now ends at once, and the domain arrives in what libvirt takes for an ordinary paused one. So libvirt does not read its devices' state again: an ejected medium, say, shows only after the next restart of libvirtd.

**A first trial** called `virDomainMigratePrepare3Params` and `virDomainMigrateFinish3Params` with a cookie of its own. It worked once, but both calls are private to libvirt and change with its version. A saved image of version 2 is what every libvirt has to go on reading.

**Not chosen.** A second attempt without the ticket could give the VM to another tenant's VMM of that name. A real saved image would put the guest's memory on a disk.

**Tests.** `test_a_vm_that_has_lost_its_manager_gets_another_attempt`, and [test_libvirt_second_attempt.py](../../../tests/libvirt/test_libvirt_second_attempt.py) with libvirt 9 and 11. The simulator's `managers` no longer excuse this loss, and find the planted `no_second_attempt_under_a_manager`.
The model has `MANAGED_AGAIN`, and finds `BUG_MANAGED_NOTE_OUTLIVES_ATTEMPT`. With all of its mishaps, that search was stopped at 62 million states, so it does without old disks and the destination's cancel.
