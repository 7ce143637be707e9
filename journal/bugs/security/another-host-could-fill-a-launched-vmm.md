# One host could fill the VMM that was launched for another

**Fixed.** Cost: while a move waits for the VMM that it has launched, a VM of that name is refused from any other host.

Found by the audit, by reading. A host in `migration.sources` that sent a VM of the same name at that moment could be given the VMM, and the rightful move would fail.

**Cause.** The packaged launcher does not tell the VMM its source, and the agent gave a waiting VMM to whichever migration looked first.

**Fix.** The agent refuses the second host. That host can still have a VMM launched for itself at any other time, as the threat model says.

**Test.** `test_no_other_host_gets_the_vmm_that_is_launched_for_one` in [test_launched.py](../../../tests/handover/test_launched.py). Without the fix the second host was let in and waited for a VMM. The test does not run the race for it.

**A gap in the fix**, found by an independent tester: after a restart of the destination's agent, whichever host called first got the VMM. A launch that an earlier agent has left now counts too, until its VMM has come or [its source has been silent for too long](../ownership/unheard-cancel-kept-hosts-out.md). `test_no_other_host_gets_the_launched_vmm_after_a_restart` shows it.
That cure at first kept other hosts out after the move was over too, as the next tester found: `test_a_launch_from_before_a_restart_keeps_no_host_out_once_its_move_is_over`.
