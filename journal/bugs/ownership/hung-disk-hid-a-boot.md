# A source resumes a stale copy while its destination's disk hangs

**Fixed.** Cost: a look through the destination's VMs and history for each refusal that it sends after the pause.

Found by an independent tester of [an earlier fix](retry-missed-a-boot.md). The VM was handed over, the destination's VMM died before it had resumed it, and the VM was booted afresh there. That host's disk hung, and the source resumed its copy too.

**Cause.** A refusal does not wait long for the disk, and then comes from the attempt itself. Only a refusal from the history said that the VM had run since.

**Fix.** The agent puts both through one check, as they are sent. The source then waits for an operator. The attempt's own look for a boot would not have done: no note is left once its VMM has died.

**Tests.** `test_a_boot_while_the_destinations_disk_holds_its_ending_up` in [test_refusals_and_boots.py](../../../tests/boot_guard/test_refusals_and_boots.py).
