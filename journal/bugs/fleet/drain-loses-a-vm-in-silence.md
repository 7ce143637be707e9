# A drain that had lost a VM succeeded, and said nothing

**Fixed.** Cost: such a drain exits with 13 until the host is uncordoned, and stands still if only the host that lost the VM has room.

Found by the audit.

**How it showed.** The destination's VMM died in postcopy. The drain printed `a is drained.`, and exited with 0.

**Cause.** A setback was forgotten with its VM, and endings were judged only in a rollout.

**Fix.** The host's mark keeps the VMs that its drain has lost, and those whose ending is unknown until a host shows them.
The drain sends no more to a host that has lost one.

**Tests.** `test_a_drain_that_has_lost_a_vm_does_not_succeed`, `Drain.TellsOfALostVmUntilItIsEndedAndSendsNoMoreThatWay`,
`.TellsOfAVmWhoseEndingIsUnknownUntilItShowsUp`.

**Failed attempt.** With the first fix a drain still exited with 0 if its source crashed in postcopy and lost its disk while
the destination was silent: the claim was dropped on the source's word alone, and the later loss belonged to no drain. Found by
an independent tester of the fleet's fixes. A claim now stays until the source has called the move completed or lost, or the destination
has been heard. So such a drain waits for a destination that is dead, until `uncordon --dead` makes the VM a possible loss. Tests:
`test_a_drain_whose_source_has_crashed_waits_to_hear_the_destination`,
`Drain.IsNotDoneWhileNeitherHostCanTellHowAMoveEnded`, `.DoesNotWaitForTheDestinationOfAMoveThatHasCompleted`.
