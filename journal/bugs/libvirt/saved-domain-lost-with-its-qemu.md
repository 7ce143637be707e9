# libvirt ended a domain's destination when its source's QEMU died in the blackout

**Fixed.** Cost: a move that fails or is aborted between the save and the offer ends for virsh only when the destination has heard of it, and with libvirt's "domain is not running" in place of our reason.
The guest runs on at the source as soon as before. libvirt's figures at the source are those of the save, and not of the offer.

Found by an independent tester of the connectors. QEMU's own migration loses such a domain too.

**How it showed.** The state was loaded, and the last of the memory on its way. The source's QEMU was killed. The agents could have finished, but no host had the domain afterwards.

**Cause.** libvirt heard "completed" only at the offer. Until then it answers the death of the source's QEMU by ending the destination's.

**Fix.** It hears that as soon as QEMU has saved the domain, and goes on to wait at the destination, which still shows nothing before the offer. An offer with postcopy already worked that way.
So virsh cannot succeed any sooner, and until the offer an abort or a failure still has the agent run the domain at the source.

**Too early.** It then heard that on QEMU's own event, some milliseconds before the adapter had put the state where it outlives QEMU. An independent tester killed QEMU as soon as the log said "saved", and lost the domain in 5 of 9 tries.
Now libvirt and the log are told only when the state is in the ledger and the fence has marked it. A death before that is the crash of a VM that has not been saved. One between the two leaves a copy for `retry`.

**Tests.** `Leaving.LibvirtHearsOfTheSaveOnlyOnceTheStateWouldOutliveQemu`, and `test_a_domain_arrives_though_its_qemu_dies_once_it_is_saved`, with `test_a_domain_that_is_saved_can_still_stay`.
