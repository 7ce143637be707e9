# A QEMU whose domain has an odd name speaks for any UUID

**Fixed.** Cost: an agent hears the facts of such a domain only once libvirtd has told it the UUID. The QEMU calls again until then, and each call has all its facts.

Found by an independent tester. The hostile QEMU of a domain such as `my domain` tells of a move of another VM, whose name is a UUID. `status --watch` then says "Moved" and exits with 0, though the only real move was cancelled.
Under 32 invented UUIDs it also pushes out the records of all other domains.

**Cause.** `Domains::qemu_of` vouches for it under any UUID, and `Attempts` drops the oldest record, whoever's it is.

**Fix.** `Domains::vms_by_qemu` gives each QEMU one name: the kernel says who holds the lock on the pid file, and libvirtd says the UUID. That answer is kept for as long as the QEMU lives.
libvirtd's word also overrules the command line in the list of VMs.

**Tried and undone.** Asking libvirtd also as a QEMU attaches. A domain in postcopy has to attach again without libvirtd, so a liar would only have had to wait until that is away. Such a QEMU can still attach under any UUID, which [gains it no memory](../../decisions/who-stands-for-a-vm.md).

**The same mistake elsewhere.** An owner with a pattern in `local.vm_owners` could push records out under its many names. Only libvirt begins attempts, so they are now taken from no other VMM.

**Tests.** `test_a_qemu_cannot_say_that_another_vm_has_moved`, `test_a_qemu_cannot_push_out_the_records_of_another_domain`, `test_an_owner_of_many_names_cannot_push_them_out_either` and `test_a_qemu_is_heard_under_its_uuid_once_libvirtd_has_told_that`.
