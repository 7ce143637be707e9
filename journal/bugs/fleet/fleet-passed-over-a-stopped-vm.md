# A drain or a rollout said nothing of a VM that it had left stopped

**Fixed.** Cost: such a drain exits with 13 until its host is uncordoned, and sends no more to that destination. A rollout pauses. An older planner or command calls that VM lost.

Found by an independent tester of the operator's side.

**How it showed.** A disk was locked at the destination, so QEMU [took the VM and could not start it](../ownership/arrived-stopped-untold.md). `drain` exited with 0, and a rollout ended as done. One host with such trouble could have stopped every VM that it was sent.

**Cause.** The planner looked only at the outcome, which is `completed`.

**Fix.** It lists such a VM with the drain's losses, and pauses a rollout for it, on either host's word.

**Tests.** `test_a_drain_tells_of_a_vm_that_has_arrived_stopped`, `Fate.ADrainTellsOfAVmThatArrivedStoppedWhicheverHostSaysSo`, `Rollout.PausesItselfOnceForAVmThatArrivedStopped`.
