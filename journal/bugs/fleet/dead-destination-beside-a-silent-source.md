# A rollout ran on over a VM whose destination was called dead while its source was silent

**Fixed.** Cost: the intent keeps up to 256 names of hosts that were called dead. A host that is forgotten never reports again, so its name stays until newer ones push it out.

Found by an independent tester of [an earlier fix](rollout-ran-on-over-a-crashed-destination.md). A VM was moved by hand, and its destination crashed in postcopy. `uncordon --dead` was given while the source's agent was down. Once that was back, the rollout did not pause, and a dry run of its drain exited with 0.

**Cause.** `Cell::drop_claims_of_dead` applied the operator's word once, by making claims for the moves of hosts that reported at that moment. Nothing else remembered it.

**Fix.** The intent keeps the word in `dead`, until that host reports again. Each poll derives from it which moves have lost their destination, so the order of events no longer matters, nor does a change of planner. The claims that were made only to carry the word are gone.

**Not chosen.**
- A flag on the host's `Member`. `--forget` erases that, and the same bug would have stayed for it.
- To keep the boot id with the word, so that it outlasts a reboot. A host that is back answers the source that it has no record of the move, which pauses the rollout already. And a move may begin after the reboot, so the old word would then be a false alarm.

**Tests.** `test_a_rollout_pauses_for_a_move_by_hand_to_a_host_that_is_called_dead_unheard` in [test_fleet_answers.py](../../../tests/fleet/test_fleet_answers.py) was an expected failure. Two tests in [rollout_test.cc](../../../src/fleet/rollout_test.cc) add a change of planner, `--forget`, and a host that has reported since.
