# A suspended instance lost its memory when it was resumed during a patch

**Fixed.** An independent test found it on a real Nova. Our hook refused the start. Nova then undefined the domain, which deleted its saved memory, and set `ERROR`. The rollout ended with 0.

The planner passed over each instance whose power state was off. A suspended instance now holds its host's reboot, by name, unless an administrator has locked it. [The decision](../../decisions/what-holds-a-host-under-nova.md) has the options and the cost.

Nova's source showed the same kind of loss for a soft-deleted instance. A restore clears the time of its deletion, and after a failed start Nova reclaims it at once. Nova's list had not even shown us those. We read that loss, and did not stage it.

`UnderNova.OnlyAnInstanceThatLosesNothingByARefusedStartLetsItsHostReboot` and `test_no_reboot_is_granted_while_a_tenant_could_lose_something_by_it` show it. The second fails on the programs from before the fix.
