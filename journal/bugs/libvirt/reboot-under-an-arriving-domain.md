# A host was granted a reboot while the planner's own order was bringing it a domain

**Fixed.** Cost: the agent's unit has `KillMode=process`, and an agent that cannot write beside its sockets moves no domain.

Found by the audit, with two real libvirtds.

**How it showed.** `libvirt.migrate_command` was slow to reach its destination, which was drained too. Either agent
restarted. The destination was told 200, and the domain then landed on it by QEMU's own migration.

**Cause.** A grant relied on the closed door, which stops only pageferry's moves. And the source kept its running
commands only in memory, so after a restart the planner took the move for over.

**Fix.** No grant, and no `drained`, while a move or [a claim](../fleet/a-move-loses-its-room.md) names the host.
The source keeps each running command in a file beside its sockets, and the next agent asks the kernel whether it still runs.

**Tests.** `test_no_reboot_is_granted_to_a_host_that_the_planner_is_sending_a_domain`,
`Drain.ADeadSourceKeepsNoHostFromItsRebootUnlessItWasSendingADomain`, `OrderedMoves.AreFollowedByTheNextAgent`.

**Wrong guesses.** The file was first meant for `state_dir`, but a host with a full disk must still be drained.
And the command did not outlive the agent under systemd, which killed it with the unit while the move went on in another.

**Failed attempt.** The files lie beside `local.vmm_socket`, so the bug came back if the source restarted with another path.
Found by an independent tester of the fleet's fixes. The agent now also follows the commands beside [its former sockets](../fleet/changed-socket-hides-vms.md).
Test: `test_a_domain_is_still_expected_once_its_source_has_another_socket_path`.
