# A reverted resize ended a running instance

**Fixed.** An independent test found it on a real Nova. The source of an unconfirmed resize was granted its reboot, and the tenant reverted. Nova destroyed the domain at the destination, and our hook refused it at the source.

The planner looked only at migrations whose destination was the host, and whose instance had a task. A revert goes to the source, and an unconfirmed resize has no task.
Each migration from or to the host now goes through [one table](../../decisions/what-holds-a-host-under-nova.md). We had counted `reverted` as an ending, but Nova writes it before the source starts the domain.
A resize may also be older than the 100 migrations that we read, so a full page is followed by a request for each status of a resize.

A host now waits for the tenant's decision, without its turn. `UnderNova.TheSourceOfAResizeIsNotRebootedUntilNoRevertCanComeBackToIt` and `test_no_reboot_is_granted_while_a_tenant_could_lose_something_by_it` show it.
