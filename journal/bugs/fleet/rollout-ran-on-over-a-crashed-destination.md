# A rollout ran on over a VM that was lost with its destination

**Fixed.** Cost: such a move pauses a rollout twice, once for the crash and once when it is abandoned.

Found by an independent tester of the operator's tools. A destination crashed in postcopy and booted again. The rollout went on rebooting other hosts, perhaps into the patch that had crashed this one, and `drain --dry-run` of the source exited with 0. `uncordon --dead` of the destination changed nothing either.

**Cause.** The planner judged only moves that had ended, and the source of this one waits until somebody abandons it.

**Fix.** A move that its source shows in postcopy pauses the rollout once if its destination is silent and has been called dead. It also does so if the source is waiting, and the destination has another boot than in the claim, sees all its VMMs and knows nothing of the move. Drains and dry runs show that VM as one that stays. Silence alone, or a restarted agent, pauses nothing.

**Test.** `PausesOnceForAVmWhoseDestinationHasCrashedInPostcopy` and the two after it, in [rollout_test.cc](../../../src/fleet/rollout_test.cc).

**A false alarm that this caused.** Another tester called a destination dead before a move had reached it. The host came back and took the VM, and a mere restart of its agent then paused the rollout. The claim had kept `to_is_dead` for good. It now drops that once the host reports the move, so a host that dies again has to be called dead again. The test is `GoesOnOverTheSilenceOfADestinationThatWasCalledDeadBeforeItTookTheVm`.

**A move that this missed.** The same tester moved a VM by hand from a host that was in service. Such a move has no claim, and one that a later drain makes notes the destination's new boot. The planner now also goes by the source's word, in postcopy, that the destination has no record of the move and no VMM that may yet bring one. Calling a host dead claims the moves that are in postcopy to it. The destination's own record would not do, since it is not told after a reboot and may be lost. The cost is that such a move from before a rollout pauses that once too. The tests are the two `AMoveByHand` in rollout_test.cc, and `test_a_rollout_pauses_for_a_vm_that_was_moved_by_hand_to_a_host_that_crashed` in [test_fleet_answers.py](../../../tests/fleet/test_fleet_answers.py), which ties the planner to the agent's words.
