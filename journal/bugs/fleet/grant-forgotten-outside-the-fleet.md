# A host that was taken out of its fleet took VMs while it held a grant

**Fixed.** Cost: an operator who is sure that it will not reboot has to remove a link.

Found by an independent tester of the operator's side.

**How it showed.** The planners were down. `[fleet]` was removed, as our documents advise for that, and a VM was moved to a host whose reboot agent had been told yes.

**Cause.** Only the part of the agent that attends a planner read the grant.

**Fix.** Any agent turns VMs away while [the grant is posted](vm-booted-after-a-grant.md).

**Tests.** `test_a_host_that_is_taken_out_of_its_fleet_keeps_its_grant`.
