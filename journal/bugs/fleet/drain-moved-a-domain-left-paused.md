# A drain succeeded by moving a domain that its first try had left paused

**Fixed.** Cost: an order that follows a failed move asks libvirtd, and waits a second for one that is stalled.

Found by an independent tester, as it tried to break [the fix for `status`](../libvirt/paused-domain-said-to-run-on.md).

**How it showed.** A drain's move failed after the offer, as the source's libvirtd and the destination's QEMU died. libvirt left the domain paused, and the order ended as `unknown`. The drain ordered it again, it arrived paused, and `drain` exited with 0. Nobody was told that the guest stood still.

**Cause.** The agent refuses to move a VM of its own that is still paused, but passed an order for a domain on whatever its state.

**Fix.** After a move that failed or ended as `unknown`, it refuses a domain that libvirtd says a migration has paused, and the drain shows that reason. If libvirtd does not answer, it refuses one whose last order has ended as `unknown`.

**The first fix caused a bug.** It went by libvirt's state alone, which is the same after a `virsh save` and `restore` of a paused domain. Another tester found that such a one could not be moved, and after a second fix, that it could not once an order had failed. An order now notes whether the domain was in that state before it began.

**What stays,** by reading. A restart of the agent forgets an order's `unknown`. The next order then goes out if the move was QEMU's own, or if libvirtd is away at that very moment.

**Tests.** `test_a_drain_does_not_succeed_over_a_domain_that_its_move_has_left_paused` and `test_a_domain_that_was_saved_while_it_was_paused_can_be_moved`.
