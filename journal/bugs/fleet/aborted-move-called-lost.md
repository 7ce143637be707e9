# A move that had been aborted was called lost

**Fixed.** Cost: one more word of the ledger that the VMM writes.

Found by an independent tester of the VMM's side.

**How it showed.** The source's agent stalled in precopy. `virsh domjobabort` succeeded without it, and the domain was then saved, or moved by QEMU's own migration. The agent continued, and said that the VM was lost.

**Cause.** It drops the orders of a VMM that has exited, and took that exit for the VM's death.

**Fix.** The library notes in the ledger that the manager wants the VM to stay. A move whose VMM has exited after that is `cancelled`, or `unknown` if the agent had ordered the pause. If the VM was saved for the move, it goes on as before.

**Not chosen.** Obeying the dropped order: a long stall fills the socket, so that it is never sent. And a scan may fail on the exit before the order is read.

**Test.** `test_an_aborted_move_is_not_called_lost_when_its_domain_is_saved`.
