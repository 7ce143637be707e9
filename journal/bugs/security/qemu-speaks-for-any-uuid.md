# A QEMU whose domain has an odd name speaks for any UUID

**Fixed.** Cost: a question to libvirtd for each such domain.

Found by an independent tester. The hostile QEMU of a domain such as `my domain` tells of a move of another VM, whose name is a UUID. `status --watch` then says "Moved" and exits with 0, though the only real move was cancelled.
Under 32 invented UUIDs it also pushes out the records of all other domains.

**Cause.** `Domains::qemu_of` vouches for it under any UUID, and `Attempts` drops the oldest record, whoever's it is.

**Fix.** `Domains::vms_by_qemu` gives each QEMU one name: the kernel says who holds the lock on the pid file, and libvirtd says the UUID. That answer is kept for as long as the QEMU lives.
libvirtd's word also overrules the command line in the list of VMs.

**While libvirtd has yet to answer,** as after a restart of the agent without it, a QEMU has the one UUID that its command line had at first sight, unless another process here has that name. So a liar can then speak for one VM that is not on this host.
At first such a QEMU was not heard at all. An independent tester showed that an order for an honest one then ended as `unknown`.

**Tried and undone.** Asking libvirtd also as a QEMU attaches. A domain in postcopy has to attach again without libvirtd, so a liar would only have had to wait until that is away. Such a QEMU can still attach under any UUID, which [gains it no memory](../../decisions/who-stands-for-a-vm.md).

**The same mistake elsewhere.** An owner with a pattern in `local.vm_owners` could push records out under its many names. Only libvirt begins attempts, so they are now taken from no other VMM.

**Tests.** `test_a_qemu_cannot_say_that_another_vm_has_moved`, `test_a_qemu_cannot_push_out_the_records_of_another_domain`, `test_an_owner_of_many_names_cannot_push_them_out_either` and `test_a_qemu_is_heard_under_its_own_uuid_alone`.
