# A restarted agent took an offer back while libvirt was ending the source

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** A domain moved paused. The source's agent restarted after the offer, and was short of descriptors. `virsh migrate` succeeded, and neither host had the domain.

**Cause.** The new agent asked for the VM's state again, and gave the move up when that failed. The destination discarded its copy, and libvirt ended the other.

**Fix.** The state of an offered VM is not asked for, since the destination has loaded it. And `give_up()` does nothing to the offer of a whole VM, whoever calls it.

**Test.** `test_a_paused_domain_survives_a_restarted_agent_that_is_short_of_descriptors`, `Managed.NoFailureOfTheSourcesTakesTheOfferOfAWholeVmBack`, and `BUG_MANAGED_OFFER_NEEDS_STATE` in the model.
