# After `local.vmm_socket` was changed, a host with running VMs was granted a reboot

**Partly fixed.** Cost: an agent writes a small file beside its API socket, and in a fleet another in `state_dir`.

Found by an independent tester of the operator's side.

**How it showed.** The key was edited and the agent restarted. The VMMs kept the old path and never attached. `pre-reboot`
was 200.

**Cause.** A VMM's lock depends on the socket's path, and the agent asked only for the configured one.

**Fix.** It notes the paths that it has served in two places, and asks for all of them. Only changing both sockets and losing
the disk at once hides a VM.

**Tests.** `test_no_reboot_is_granted_over_vms_that_booted_under_another_socket_path`.

**Not chosen.** A lock that belongs to the host would not be held by VMMs that run already, and two agents on one machine
would block each other.

**Failed attempt.** Agents of 95c73a8 took no notes, so the bug remained if the path changed in the restart that upgraded
from one. Found by an independent tester of the fleet's fixes. An agent that finds no notes now looks for the lock files that earlier agents
have left in the directories of its two sockets. With the default `local.api_socket`, that finds the default `local.vmm_socket`.

**Still open.** An old path in any other directory is not found in that one restart. Upgrade first, and change the path later.
`test_an_upgrade_that_comes_with_another_socket_path_hides_no_vm` has both cases, and expects the second to fail.
