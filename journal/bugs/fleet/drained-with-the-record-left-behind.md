# A drain succeeded while Nova had the instance on the old host

**Fixed.** An independent test found it on a real Nova. The source's nova-compute died at the switchover. On its restart it stored the power state 0 and kept `ACTIVE`, so the host counted as drained and got its grant.
A rollout paused instead, unless its planner failed over meanwhile.

The planner went by the power state, told only a rollout, and knew only of the moves that it had followed itself.
- `ACTIVE`, `PAUSED` and `RESCUE` now hold a host whatever the power state is.
- An instance of any status whose domain is on another host is an alarm, whoever moved it. One answer is not enough, since a move may end while that answer is on its way.
- The intent has each move before Nova is asked, so a later planner finds an instance that was left in `ERROR` at its destination. That costs two writes to etcd for each move.
- Both alarms are among a drain's losses, so it exits with 13. An older command prints them as "may have been lost".
- A move whose instance has left and whose migration is in `error` is watched for two more minutes, since Nova sets the instance's `ERROR` later. No test stages that order.

`test_a_drain_fails_if_nova_keeps_the_record_of_an_instance_that_has_left` fails on the programs from before the fix. `UnderNova.ALaterPlannerLearnsThatAMoveHasLeftItsInstanceInError` covers the failover.
