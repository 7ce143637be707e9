# A QEMU whose domain has an odd name speaks for any UUID

**Open.** No fix was tried, for lack of time.

Found by an independent tester. The hostile QEMU of a domain such as `my domain` tells of a move of another VM, whose name is a UUID. `status --watch` then says "Moved" and exits with 0, though the only real move was cancelled.
Under 32 invented UUIDs it also pushes out the records of all other domains.

**Cause.** `Domains::qemu_of` vouches for it under any UUID, and `Attempts` drops the oldest record, whoever's it is.

**A likely cure.** Take the domain's UUID from libvirt, and let one process speak under one name.

**Test.** `test_a_qemu_cannot_say_that_another_vm_has_moved` and `test_a_qemu_cannot_push_out_the_records_of_another_domain` are expected to fail.
