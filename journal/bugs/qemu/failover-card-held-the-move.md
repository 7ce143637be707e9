# A guest that kept its failover card held the move open

**Fixed.** Cost: a VM stays while it has such a card, even if its guest would have given that up. Unplug it first. VFIO, for which failover is meant, was refused already.

Found by an independent tester.

**How it showed.** With virtio-net's `failover=on` and an emulated card as its pair, the attempt failed after 5 s, but had not ended after 45 s, and could not be cancelled.

**Cause.** QEMU's migration asks the guest to unplug the card, and waits for that without limit.

**Fix.** The VM is refused, with the card's name. That is checked again once the guest has stopped, since its driver has the card plugged in.
A cancel after some time would not have done: QEMU then waits 30 s more, and [the guest now stands still](../../decisions/stop-before-the-save.md) and cannot answer.

**Test.** `test_a_vm_whose_guest_has_its_failover_card_stays_and_is_told_why`.
