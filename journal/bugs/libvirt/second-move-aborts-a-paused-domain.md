# A second drain destroyed a paused domain

**Partly fixed.** Cost: the packaged mover refuses such a domain until it has been resumed, if its QEMU does not have today's adapter.

Found by an independent tester, in a recorded history with no fault.

**How it showed.** A suspended domain with private memory was drained twice, and so went by QEMU's own migration both times. The second time its QEMU aborted, and no copy was left. `--parallel` twice did the same, and so did `virsh save` after one such move.

**Cause.** After its own migration QEMU takes the disks only at `cont`, and QEMU 7.2 aborts when a migration lets go of disks that it does not hold. It does so without pageferry too. The adapter took them first only after a move of pageferry's.

**Fix.** It now does so after QEMU's own too, before any `migrate`, which is also how libvirt saves. If the disks cannot be had, that command fails and the domain stays.
A QEMU without the adapter, or with the last release's, cannot be made to. So [the packaged mover](../../../packaging/libvirt/move-domain) refuses a paused domain that came by a migration and holds no lock for writing on its files.

**What is left.** That guard sees only files, and trusts QEMU's locks. Such a QEMU still aborts if its disks are all on the network, or if another command moves or saves it.

**Tests.** `test_a_paused_domain_that_qemu_has_brought_can_leave_and_be_saved`, and `test_they_destroy_no_paused_domain_that_qemus_own_migration_has_brought`. Expected to fail is `test_nor_does_another_command`.
