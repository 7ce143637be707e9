# A source that had been stalled handed over a VM that had been booted afresh beside it

**Fixed.** Cost: a source whose VMM has died looks at the locks of its host's VMMs before it hands the VM over, under the lock of all outgoing moves. While one has not attached, the VM stays paused for up to 5 s longer. Each move makes a link beside the agent's socket. While no agent answers, a VMM that cannot write there does not boot a VM that its host still holds for a move.

Found by an independent tester. The agent was stalled in the pause, its VMM died, and the VM was booted there again. The agent went on, read that the destination had loaded the VM, and handed it over. It then ran on both hosts.

**Cause.** The new VMM's call lay unread, and another thread deals with those.

**Fix.** Without a VMM, the handover waits until every VMM that holds [a lock](../../../docs/ownership.md#the-boot-guard) on the host has attached, and the migration has been told of any namesake. The wait is 500 looks and not a time, which a second stall would use up.

**Failed attempt.** An independent tester found two ways round the first fix. A VM that was already offered to a manager was handed over without the wait. And a VM that was booted and shut down again before a stalled keeper had attached left no trace, which is now in the source's record.

**Not chosen.** Waiting for good. A lock names no VM and any user can take one, so that would let anybody keep the only copy paused.

**Second fix.** That still missed a boot that was itself stalled for those 5 s, or began and ended while the agent was away. The source now posts [a notice of each move](../../../docs/ownership.md#the-boot-guard), and the library leaves a note beside it before it boots a VM of that name. The source reads that before a handover and before a `retry`.
A note ends the old copy, so no tenant may be able to forge one. A VMM that cannot write it, as in the packaged units, is refused until an agent answers.
A manager has started its VM before it attaches, so that cannot be refused. libvirt's hook leaves the note instead. Unless that is [signed as this VM's](retry-missed-a-boot.md), the handover waits for an operator's word.

**A bug in the second fix,** seen by reading before it landed: a VMM whose move began just as it attached would have left a note on its own notice.

**Out of its reach.** A VMM with an older library, or one that sees only the socket and not its directory, reads no notice. Another manager than libvirt has to leave the note itself, unless its VMMs can.

**Tests.** `test_a_stalled_agent_hands_over_no_vm_that_has_been_booted_afresh` and the two that follow it, [test_unseen_runs.py](../../../tests/boot_guard/test_unseen_runs.py), and `test_a_domain_that_came_and_went_while_the_agent_was_away_is_not_missed`.
