# A hostile host can put off another's reboot

**Partly fixed.** A move that never begins holds a reboot up for a minute, and no planner can do more against a host that keeps at it. Cost: an honest move that cannot reach its destination for a minute may find it closed.

Suspected by the audit, by reading.

**How it shows.** A host reports a move to another, and never sends anything. The other gets no turn and no reboot for as long. `pageferry hosts` names the sender. Revoke its certificate, and `uncordon --dead` it.

**Cause.** Until a move has reached its destination, only its source knows of it, and the planner believes it.

**Fix.** A move that its destination has not seen for a minute, while that was reporting and knew all its VMMs, holds only its room. That also ends the wait for a move with a mistyped address.
An earlier draft made an exception for all domains, which a liar defeats with one flag. Now only a domain with a claim is excepted. Any other is no worse off than one that libvirt sends unannounced.

**What failed.** In a cell on virtual time, a liar that gave its VM another name every 35 s still kept the reboot off. So does one that reports a handover: at first those were passed over too, but an independent tester read that a rollout could then end over a VM that runs nowhere. Nor can any cure keep it from holding a rollout up, since [one report of a loss has to pause it](../../../docs/security.md).

**Why no planner can cure it.** The hostile host need not lie. While the other is in service, it can send it a real VM without precopy, and then hold that VM's memory back.
Both hosts' reports are then those of an honest postcopy on a slow or cut link, whose destination must not be rebooted. Whatever a planner does about false reports, only an operator can tell these two apart.

**Tests.** `Fate.AMoveThatNeverComesPutsARebootOffForOnlyAMinute`. `test_a_host_cannot_put_off_anothers_reboot_by_a_move_that_never_comes` is expected to fail. Its control calls the sender dead.
