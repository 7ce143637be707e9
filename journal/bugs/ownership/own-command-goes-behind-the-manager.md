# An operator's own command can order postcopy behind a manager's back

**Open.** No fix is possible in pageferry.

Known from [a trial under Nova](../../decisions/asking-nova-for-postcopy.md): a postcopy that Nova had not ordered ended with the VM running twice. The packaged `libvirt.postcopy_command` refuses a domain that has a manager's metadata. One that an operator has written need not.

**Why it cannot be told.** A command that asks Nova and one that calls virsh end in the same order from libvirtd to QEMU, which names no caller. To refuse every command for such a domain would refuse the first too, which is what the setting is for.

**Test.** `test_nor_by_a_command_of_ones_own` in [test_libvirt_postcopy_orders.py](../../../tests/libvirt/test_libvirt_postcopy_orders.py) is expected to fail. It shows the order, and has no Nova to start the VM again.
