# A drain succeeded though its VM was lost with both hosts

**Fixed.** Cost: a VM that is shut down just as its order or its ending is lost counts as perhaps lost, and pauses a rollout.

Found by an independent tester, in what [the cure for silent losses](drain-loses-a-vm-in-silence.md) had left.

**How it showed.** Both hosts crashed in postcopy, and the source came back with an empty disk. The VM was gone, yet `drain` exited with 0, and the rollout ran on.

**Cause.** The claim was dropped once both hosts had been heard and neither had the VM, without noting a possible loss. A move that somebody else had begun had no claim at all.

**Fix.** If nobody has told how such a move ended, the VM counts as perhaps lost, for the drain and for the rollout. Any move off a host that is out gets a claim.

**Tests.** `test_a_drain_does_not_succeed_when_both_hosts_of_a_vm_in_postcopy_have_crashed`, `Drain.AnswersForAVmThatSomebodyElseWasMoving`, `Rollout.PausesItselfForAVmThatNeitherHostHasOrTellsOf`. The control is `Drain.LosesNoVmThatWasShutDownBeforeItsMoveWasOrdered`.
