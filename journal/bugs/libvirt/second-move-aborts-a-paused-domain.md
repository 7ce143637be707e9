# A second drain destroyed a paused domain

**Fixed.** Cost: the agent orders no move of a paused domain without the adapter, if it came by a migration and this agent has not seen it run.

Found by an independent tester, in a recorded history with no fault.

**How it showed.** A suspended domain with private memory was drained twice, and so went by QEMU's own migration both times. The second time its QEMU aborted, and no copy was left. `--parallel` twice did the same, and so did `virsh save` after one such move.

**Cause.** After its own migration QEMU takes the disks only at `cont`, and QEMU 7.2 aborts when a migration lets go of disks that it does not hold. It does so without pageferry too. The adapter took them first only after a move of pageferry's.

**Fix.** It now does so after QEMU's own too, before any `migrate`, which is also how libvirt saves. If the disks cannot be had, that command fails and the domain stays.
A QEMU without the adapter cannot be made to. So the agent refuses the order, and a drain names the domain. It goes by `-incoming` on the command line, and by whether libvirtd has called the domain running since. A restarted agent has forgotten that, and refuses until the domain is resumed.

| option | why not |
| --- | --- |
| Have the packaged mover look at QEMU's locks, as it first did | Disks on the network have no locks, and such a domain was lost. It also guarded no other command |
| Refuse every paused domain without the adapter | One that was booted here, or has run here, moves safely, and would have held up its host's drain |

**What is left.** Such a QEMU still aborts under an operator's own `virsh migrate` or `virsh save`, as it does without pageferry.

**Tests.** `test_a_paused_domain_that_qemu_has_brought_can_leave_and_be_saved`, `test_they_destroy_no_paused_domain_that_qemus_own_migration_has_brought` and `test_nor_does_another_command`.
