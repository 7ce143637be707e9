# Mending Nova's record

**Problem.** If the source's nova-compute is killed at the switchover, libvirt finishes the move without it. On its restart nova-compute calls the migration `error`, clears the task, and keeps the instance.
So Nova has it `ACTIVE` at the source, while it runs at the destination. A hard reboot would start it a second time, which our agent refuses. We want the record to end up where the VM runs.

**It is Nova's, and not the mover's.** With QEMU's own mover, and no package of ours on the hosts, the same kill left the same record. A kill at the start left it in `ERROR` at the source, as with ours.
Nova never looks for the domain elsewhere. Its periodic tasks say "Instance is unexpectedly not found. Ignore.", and in one run bound the port to the source again after a minute.

| option | why not |
| --- | --- |
| Refuse the switchover while nova-compute is dead | It has ordered that switchover, and dies after it |
| A call of Nova's API | None changes an instance's host and leaves its domain alone. An evacuation rebuilds it |
| `UPDATE instances SET host`, as operators do | It leaves the ports, Placement, and the NUMA claim of a guest with huge pages at the source |
| The planner mends it by itself | It would need Nova's database and message queue. That is acting behind Nova's back |
| **A script for the operator, which takes Nova's own last steps** | Chosen: `packaging/nova/mend-record`. A rollout pauses for such an instance, and the guide has the two steps |

The script sends the destination the call `post_live_migration_at_destination`, which the dead source would have sent. So Nova's own code moves the record, the claim and the ports.
For an instance that has stayed, it deletes the destination's port binding and gives the allocation back. These are Nova's inner interfaces, which may change with any release.

It does not take the operator's word for where the domain runs, and asks both nova-computes. Our first guess was that a refusal of `get_instance_diagnostics` names the domain's state. It names the state in Nova's database.
So `get_console_output` tells whether there is a domain, and the diagnostics whether that runs. A domain at both ends stops the script, since a move may still be under way. One that is paused at only one end [is mended](../bugs/fleet/mend-record-misread-the-state.md).

Nova's `rollback_live_migration_at_destination` would also remove the folder that is left. We did not try it: it destroys the domain on that host, and can delete disks.

## What the chaos now requires
It used to count a wrong record, plug the guest's tap by hand, and go on with a new instance. It now follows the guide, and requires Nova and Placement to have the instance only where it runs.
The client's connection must have lasted, and the next moves are those of the same instance. [The results](../measurements/nova-evidence.md#moves-under-faults) are with the other evidence.
