# An instance that was soft-deleted and restored during the patch was deleted for good

**Partly fixed.** A review found it. Cost: Nova is asked every second about each granted host that has instances, and a restore gets 409 until that host has rebooted.

**Cause.** A stopped instance holds no grant up. Its tenant soft-deletes it during the patch, and then restores it. Nova clears the time of the deletion, the host refuses the start, and Nova's next round reclaims the instance with its disks.

**Fix.** While a host may refuse starts, each errand locks its instances that a refused start would harm. Nova then refuses the restore before it changes anything. The lock's reason marks it as ours, so no planner has to remember it. A host that has rebooted stays out until those locks are off, and they are taken off before its service is enabled.
A review of this fix saw that an administrator's lock on top of ours keeps our reason, so we would have taken it off. If Nova's list of actions has two locks since the last unlock, the lock now stays, and only its reason changes.
A tenant's own lock is left alone, since ours would replace it. Ours follows if the tenant takes that off. A lock that fails is logged, and does not hold the reboot, which ends the danger too.

| option | verdict |
| --- | --- |
| Lock every stopped instance before the grant | It would close the gap below. But Nova's API does not say whether it deletes softly, which by default it does not. Every tenant of every cloud could then not delete or resize a stopped instance during a patch |
| Refuse no start until the patch is over | A started instance would be moved off while the patch restarts libvirtd and nova-compute, which can lose it |
| The hook lets a restore through | libvirt sees the same start as for any stopped instance |
| Take the grant back | The reboot agent of fa98b1fa, and any that asks only once, would reboot all the same |
| Lock it once it is soft-deleted | Chosen. It touches only an instance that would be lost |

On a real Zed with soft deletion, the lock came 0.3 s after the deletion had ended. It was off after the reboot, and the restore then worked. That a lock refuses a restore is only read from Nova's source.

**What is left.** A restore that follows the deletion, or the tenant's own unlock, within one round of errands still finds no lock. That is about a second, or longer while Nova is slow or no planner is in office. Before, it was the whole patch. An administrator's restore passes any lock.
If you go back to a planner of fa98b1fa while a host has its grant, the lock stays until you take it off.

**Tests.** `test_an_instance_that_is_soft_deleted_under_a_grant_is_locked_until_the_reboot` in [test_nova_drains.py](../../../tests/fleet/test_nova_drains.py) failed before the fix. `UnderNova.LocksAreWantedFromAGrantUntilItsRebootWhicheverPlannerGaveIt` has a new planner that does not hear the host.
