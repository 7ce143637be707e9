# After `local.vmm_socket` was changed, a host with running VMs was granted a reboot

**Fixed.** Cost: an agent writes a small file beside its API socket, and in a fleet another in `state_dir`. An empty host of a fleet reads /proc for each report. Two agents on one kernel hold up each other's reboots, as they should.

Found by an independent tester of the operator's side.

**How it showed.** The key was edited and the agent restarted. The VMMs kept the old path and never attached. `pre-reboot`
was 200.

**Cause.** A VMM's lock depends on the socket's path, and the agent asked only for the configured one.

**Fix.** It notes the paths that it has served in two places, and asks for all of them. In a fleet it also looks for
the VMMs of any socket at all: every VMM locks the root directory, and one in a container is found by its thread.

**Tests.** `test_no_reboot_is_granted_over_vms_that_booted_under_another_socket_path`,
`test_an_upgrade_that_comes_with_another_socket_path_hides_no_vm`,
`test_no_reboot_is_granted_over_a_vm_whose_socket_shares_no_directory_but_the_root`.

**Failed attempt.** Agents of 95c73a8 took no notes, so the bug remained if the path changed in the restart that upgraded
from one. Found by an independent tester of the fleet's fixes. An agent that finds no notes now looks for the lock files that earlier agents
have left in the directories of its two sockets. With the default `local.api_socket`, that finds the default `local.vmm_socket`.

That still missed an old path in any other directory.

**Wrong guess.** That two agents on one machine must not block each other. A reboot ends the VMs of both. Only the lab's hosts,
which have boot ids of their own, are kept apart.
