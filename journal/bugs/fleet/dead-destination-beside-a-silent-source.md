# A rollout runs on over a VM whose destination was called dead while its source was silent

**Open.** It was found too late for a cure to be tried and tested.

Found by an independent tester of [an earlier fix](rollout-ran-on-over-a-crashed-destination.md). A VM was moved by hand, and its destination crashed in postcopy. `uncordon --dead` was given while the source's agent was down. Once that was back, the rollout did not pause, and a dry run of its drain exited with 0.

**Cause.** `Cell::drop_claims_of_dead` claims only the moves of hosts that report at that moment, and nothing else remembers the operator's word.

**What might cure it.** The intent could keep that word until the host reports again.

**Test.** `test_a_rollout_pauses_for_a_move_by_hand_to_a_host_that_is_called_dead_unheard` in [test_fleet_answers.py](../../../tests/test_fleet_answers.py) is expected to fail.
