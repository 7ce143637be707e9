# A sparse saved file was restored while the domain ran elsewhere

**Fixed.** No cost.

Found by two independent tests. With libvirt 11, `virsh restore` of a file from `--image-format sparse` succeeded on a host that the domain had left, and both hosts ran it. A raw file was refused.

**Cause.** The proxy knew a restore by the prefix `fd:`, and libvirt gives a sparse file as `file:`. So neither the boot guard nor the fence was asked, and the restore was logged as QEMU's own migration.

**Fix.** The proxy lists what is known to be a migration: `tcp:`, `unix:`, `rdma:`, and a descriptor with `late-block-activate`, which is a tunnel. Everything else is guarded as a restore.

**Test.** `test_a_sparse_saved_file_is_a_restore` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
