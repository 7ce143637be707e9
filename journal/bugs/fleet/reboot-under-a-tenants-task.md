# With a slow Nova, a host rebooted under a tenant's task

**Fixed.** An independent test found it. Cost: one more call of Nova's for each yes to a host that still has instances. A request may then take longer than 3 s, by the time of that call.

**How it showed.** With calls of 0.6 s, a tenant began a snapshot of a stopped instance between two requests of the reboot agent. The host rebooted 3.4 s later, three times of three.

**Cause.** The yes rested on an errand that could have ended [15 s before the request](slow-nova-kept-a-host-from-its-grant.md). Its age also counted from the end of the whole round, so the list of instances was older still.

**Fix.** Once all else allows the reboot, the request's own thread lists the host's instances again, and the yes follows that answer at once. A host without instances needs no such look, since it is disabled and no tenant has anything there.
If the client has given up meanwhile, the look serves its next request for a second.

| option | verdict |
| --- | --- |
| `ask-planner` repeats at once, and the bound falls to 2 s | Our first idea. It helps no other client, and the list is still a whole round old |
| The request waits for an errand that begins after it | A task that begins during that wait is missed, and the wait is as long as the round. What counts is the time from the list to the reboot, and not the time of the request |
| The request lists the instances itself | Chosen. That time is now the way back of one answer, however long a round is |

**What no program can close.** A task can begin between that answer and the shutdown. Nova takes a snapshot's request whatever the state of the host's service, and also for a locked instance. To stop or freeze nova-compute before the look would not help, since nova-compute drops a snapshot's task when it starts (`_init_instance`).

**Tests.** `test_a_task_that_begins_after_an_errand_has_listed_its_instance_holds_the_reboot` in [test_nova_drains.py](../../../tests/fleet/test_nova_drains.py) failed before the fix. `UnderNova.ATaskThatBeginsAfterASlowErrandHasPassedItHoldsTheReboot` and the test after it have the rules.
