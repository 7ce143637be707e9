# What holds a host up under Nova

**Problem.** A host with a grant refuses to start any domain, for the minutes of its patch, while its nova-compute serves tenants. The planner asked only whether Nova took anything there to be running.
So [a resume](../bugs/fleet/resume-on-a-granted-host.md) and [a revert](../bugs/fleet/revert-to-a-granted-host.md) lost their instances. [The lab had hidden both](../bugs/fleet/grant-refused-nothing-in-the-lab.md).

**Choice.** `src/fleet/nova_states.cc` lists every status of an instance and of a migration in Nova 26.2.2, with what a tenant can do in it and what a refused start makes of that. `hold_of()` decides by it, and a status that it lacks holds the host.
Writing it showed two more ways to a loss: a failed restore deletes a soft-deleted instance, and a migration is `reverted` before its source starts the domain.

## Suspended instances
Nova cannot move one. A cell must still get patched.

| option | why, or why not |
| --- | --- |
| The planner locks them from the grant on | A lock does not stop an administrator, or a tool with that role, and nobody would have told those. It overwrites a tenant's own lock. A rollback would leave the locks behind |
| The reboot agent stops nova-compute first | The planner cannot tell that from one that has crashed and will be back. It covers only our reboot agent, and the patch may start the service again |
| The hook lets a resume through | A reboot agent that does not ask again then ends the running instance |
| The planner resumes, moves and suspends it | The guest would run when its tenant has said that it must not |
| **It holds its host's reboot, unless an administrator has locked it** | Chosen. The operator who locks it knows not to resume it. A drain is not held, since a host without a grant refuses nothing |

The cost is that an unattended rollout leaves such hosts unpatched, and names them. So that they do not use up the turns, a host with an obstacle gives its turn back before any instance has moved.
We did not ask Nova before each turn. The first answer in a turn tells the same, for one disable and one enable of the service.

## How new an answer must be
A request waits 3 s, and a round of errands can take longer. If each request needed an errand that began after it, a slow Nova would never get a host rebooted.
So a request that follows an unanswered one takes the first errand that began after the earlier request and ends after the later. If the two requests are at most 15 s apart, it may also have ended up to 15 s before the later: [throwing those answers away](../bugs/fleet/slow-nova-kept-a-host-from-its-grant.md) starved hosts.
Waiting longer instead would outlast clients that give up after 5 s.
Whatever the errand's age, [a last look](../bugs/fleet/reboot-under-a-tenants-task.md) at the host's instances comes just before the yes.

The second request, after the patch, gets the same test with one exception. A patch may stop nova-compute, and a tenant's start of a stopped instance then stays a task until the reboot. Such a task does not count while the service is down.
