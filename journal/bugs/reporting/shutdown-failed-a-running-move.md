# In a shutdown, a source called a move failed that then completed

**Fixed.** Cost: the shutdown waits for that move.

Found by an independent tester.

**How it showed.** A host was shut down during an ordered move by QEMU's own migration. `status` said `failed`, nothing waited for the move, and the domain arrived.

**Cause.** The shutdown had stopped the command and polkit. libvirtd then refused the agent, [which took that for "no job"](unanswered-libvirtd-meant-no.md).

**Fix.** The same as there. The order stays open while QEMU tells of its move, and is `unknown` if nobody can say how that ended.

**Tests.** `DomainFate.AnOrderDoesNotWaitForALibvirtdThatRefusesButDoesForQemu`, `OrderedMoves.AreNotSaidToFailIfLibvirtdCannotBeAsked`, and `test_an_order_stays_open_while_libvirt_moves_the_domain_without_its_command` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
