# A `migrate_cancel` in the switchover ran the guest without its disks

**Fixed.** Cost: [a few milliseconds of blackout](../../decisions/stop-before-the-save.md#cost).

Found by an independent tester, on QEMU 7.2.

**How it showed.** QEMU aborted at the guest's first write, and the VM was lost.

**Cause.** The command came while QEMU's migration stopped the vCPUs. QEMU let go of the disks all the same, and then started the guest again, since it had found that running.

**Fix.** [The migration now finds the guest stopped](../../decisions/stop-before-the-save.md), and so never starts it. The adapter does, once it has taken the disks. The command is still let in, since libvirt needs it, and fails the move.

**Test.** `test_a_migrate_cancel_as_qemu_is_about_to_let_go_of_the_disks`.
