# QEMU's own stream makes a stale copy fresh

**Open.**

Found by an independent tester. `virsh resume` said "this copy is stale". After `save` and `restore`, or `migrate --parallel`, it succeeded.

**Cause.** Nothing asks the fence before QEMU's own `migrate`, and the stream does not say which entry it belongs to. The new QEMU draws a fresh one. By reading, a boot between a `save` and its `restore` is missed too.

**Why `migrate` is not just refused.** libvirt also uses it for `virsh dump` and for a host's shutdown, and an operator may want a stale guest's memory. The cure is a section in the stream with the entry's number, which no QEMU without today's adapter could load. It has not been tried.

**Tests.** `test_a_stale_domain_stays_so` in [test_libvirt_fence_streams.py](../../../tests/test_libvirt_fence_streams.py) is expected to fail.
