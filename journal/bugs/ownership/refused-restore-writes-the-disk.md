# A refused restore has already written the running VM's disk

**Fixed.** Cost: a restore holds the VM's lock while it loads.

Found by an independent tester, with a fence directory. A host saved a domain as it shut down, and the domain was started elsewhere. The first host's `virsh start` was refused, but had "repaired" the qcow2, and flushed writes were lost.

**Cause.** [The lock for opening the disks](refused-boot-writes-the-disk.md) was left out for any incoming QEMU, since a migration's source has it. But QEMU 7.2 takes the disks as the load ends, unless it has `late-block-activate`, which libvirt sets only for migrations.

**Fix.** A `migrate-incoming` from a descriptor, without that capability, takes the lock first, and keeps it until the copy has its entry.
To set the capability would leave a restored, paused domain without its disks, and 7.2 aborts when such a one is migrated.

**Tests.** `test_a_restore_is_refused_before_it_takes_them` in [test_fence_exits.py](../../../tests/fence/test_fence_exits.py).
