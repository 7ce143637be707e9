# A poisoned page at the destination loses a VM whose source VMM has died

**Fixed.** Cost: none of its own.

Suspected by a developer, from reading. A destination that can no longer write the VM's memory fails its attempt before the handover, and a source without a VMM then let go of the only good copy.

**Fix.** [The second attempt](no-second-attempt.md) covers each failure of a destination that has not run the VM.

**Test.** `test_a_poisoned_page_at_the_destination_does_not_discard_the_only_copy`.
