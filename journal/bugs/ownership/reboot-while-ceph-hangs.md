# A reboot while Ceph hung ended the domain

**Fixed.** Cost: a guest that has powered off or crashed keeps the lock for 10 s, if its QEMU stays.

Found by an independent test. A domain with a local root and an idle RBD volume got `virsh reboot` while Ceph hung for 40 s. libvirt's `cont` after the reset failed, so libvirt ended QEMU. Without pageferry the domain reboots.

**Cause.** The guest's power-off was a stop like any other, which lets go of the lock. The `cont` had to take it again, and gave up after 30 s. A hung fence directory did the same.

**Fix.** After a power-off or a panic the VM keeps its locks, and a `cont` within 10 s needs no storage. A later one waits for the storage, and fails only if the copy is refused.

**Test.** `test_a_guest_with_an_idle_volume_does_not_wait_for_ceph` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py), `AGuestThatRebootsKeepsItsLockAndNeedsNoCeph`, and [test_fence_reboots.py](../../../tests/fence/test_fence_reboots.py) for the directory and the later `cont`.

**Not enough.** Only letting the `cont` wait. The domain would live, but stand still for as long as a Ceph hangs that it does not use.
