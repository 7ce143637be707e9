# A suspend, a plug or a move froze a guest while Ceph hung

**Partly fixed.** Cost: the adapter calls a dozen more of QEMU's functions.

Found by an independent test, which widened a known issue. libvirt 11 puts no `raw` node above RBD. With a qcow2 root and an idle RBD volume, `virsh suspend` and the plug of an RNG waited for Ceph, with QEMU's big lock.

**Cause.** The adapter called `query-block` at each stop and plug to find fragile images, and in a move to list the disks. To describe an RBD node, QEMU reads the image.

**Fix.** Both now [walk the block graph](../../../src/vmm/qemu/disks/guest_drives.h), and ask only a qcow2 node for its flags. The names are those of `query-block`, since an older destination compares them: both gave the same in some 400 inventories of the tests, on QEMU 7.2 and 10. A move also waits for Ceph before it takes the fence's mutex, which a plug or a stop needs.

**Test.** `test_a_guest_with_an_idle_volume_does_not_wait_for_ceph` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py).

**What is left.** A `cont` after a plain `stop` needs the storage, and fails after 30 s. A host that cannot reach Ceph cannot tell whether the VM has run elsewhere meanwhile, and a stale copy must not resume. To keep the lock during a stop would not help: it lapses after 30 s, and a Ceph that hangs for all looks just like a host that is cut off while another boots the VM. So no fix is possible that keeps promise 6. `test_a_stopped_guest_is_resumed_while_ceph_hangs` in [test_fence_on_rbd.py](../../../tests/fence/test_fence_on_rbd.py) is expected to fail.
A `stop` in a move's pause waits for the step that is under way.
