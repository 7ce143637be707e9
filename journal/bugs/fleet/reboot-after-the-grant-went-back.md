# The reboot agent rebooted a host whose grant had gone back

**Fixed.** An independent test found it. The packaged reboot agent patches for minutes after its grant, and VMs cannot start meanwhile. The runbook's answer to a refused start is `ask-planner steady-state`.
The host then took VMs again, the patch ended, and `REBOOT_COMMAND` ended them.

The script asked once, before the patch. It now asks again just before the reboot, and the planner answers that as it does the first request: from a report, and a look at Nova, that are later than the request.
If that is not granted within two minutes, the script waits for another grant and then patches again.

| what else we weighed | why not |
| --- | --- |
| Wait without a limit for the second grant | A rollout of next month would count a reboot into this month's patch |
| Ask only once more, and patch again on any failure | A patch that restarts the agent makes that one request fail each time |
| Look at the notice in /run | It does not show a VM that came between two grants, nor what Nova is doing |

An upgrade did not restart the reboot agent, so the old script would have run the next rollout. The package now restarts it if it is waiting for its turn.

It costs one request. A patch that leaves the agent down, or the planners out of reach, now keeps the host from its reboot, and the rollout names it as held up.
A `steady-state` in the moment between the second answer and the start of the shutdown is still not seen.

`test_a_host_whose_grant_went_back_during_its_patch_is_not_rebooted` failed before the fix.
