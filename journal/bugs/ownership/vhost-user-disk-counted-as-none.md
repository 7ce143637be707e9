# A vhost-user disk counted as no disk

**Fixed.** Cost: such a domain is listed as unfenced unless there is a fence directory, even if its other disks keep a mark. Its failover to a former host then needs an operator's word while an agent is silent.

Found by two independent tests. A domain on a vhost-user disk moved to beta, whose agent was killed. It then started on alpha too, and one guest read the other's data.

**Cause.** The fence listed QEMU's block backends, and such a disk has none. A domain without a writable disk leaves only a lead, which silence overrules.

**Fix.** The fence also lists [each device that a backend serves](../../../src/vmm/qemu/inspect/outside_disks.cc), apart from the kinds that are known to have no storage, and 9p shares. Each is a writable disk that can keep no mark. That covers vhost-scsi and virtiofs too.

**Not counted.** A device that is passed through by VFIO. Most are network cards and GPUs, and to count them would cost each such domain its unattended failover.

**Test.** `test_a_vhost_user_disk_is_a_disk_without_a_fence` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
