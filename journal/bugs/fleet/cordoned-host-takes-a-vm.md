# A cordoned host took a VM from `pageferry migrate`

**Fixed.** Cost: no VM can be moved there by hand either, and `cordon` and `uncordon` wait for the host to report. **While a cell has no planner, none of its hosts takes a VM**, also for the seconds of a failover: `pageferry migrate` waits, and libvirt is refused.

Found by the audit.

**How it showed.** A move by hand to a cordoned host completed.

**Cause.** Only hosts that were out were closed, and only once every arriving VM had arrived.

**Fix.** A cordoned host is closed, as soon as the moves that were on their way have reached it.

**Tests.** `test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to`.

**Failed attempt.** `cordon` still succeeded for an agent that was stalled or cut off, and that took a VM from `pageferry migrate` until it heard of it. Found by an independent tester of the fleet's fixes.
Now a host takes VMs only for 3 s after a report that its planner has answered with leave to stay open, and `cordon` waits those out for a silent host.
Tests: `test_a_host_that_was_cordoned_while_its_agent_stalled_takes_no_vm`, `test_a_host_that_cannot_hear_of_its_cordon_takes_no_vm_until_it_is_back_in_service`.
That alone was not enough: the planner took the new move for one that had been on its way, and kept the host open for it. It no longer does so for a host whose 3 s have run out.

**Not chosen.** A host cannot tell being cut off from a cell without a planner, so any cure that lets it take VMs in the second case leaves the bug in the first.
