# A cordoned host took a VM from `pageferry migrate`

**Partly fixed.** Cost: no VM can be moved there by hand either. `cordon` and `uncordon` wait for the host to report.

Found by the audit.

**How it showed.** A move by hand to a cordoned host completed.

**Cause.** Only hosts that were out were closed, and only once every arriving VM had arrived.

**Fix.** A cordoned host is closed, as soon as the moves that were on their way have reached it.

**Tests.** `test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to`.

**Still open.** `cordon` succeeds for an agent that is stalled or cut off, and until that hears of it, it takes a VM from
`pageferry migrate`. Found by an independent tester of the fleet's fixes. The planner sends it none, and grants no reboot before the host has
reported that it is closed and empty. A cure would have an agent make VMs wait whenever it has not heard a planner lately, which
was not tried for lack of time. Expected to fail: `test_a_host_that_was_cordoned_while_its_agent_stalled_takes_no_vm`.
