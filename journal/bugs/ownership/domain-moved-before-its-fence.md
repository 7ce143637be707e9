# A domain is called moved before it has passed its fence

**Fixed.** Cost: the blackout of a domain now includes the flush of its mark, for which the guest always waited.

Found by an independent tester, on storage that was slow to flush. Both agents completed the move while libvirt's `cont` waited. When that QEMU was killed, the source's whole copy quit, and the drain exited with 0.

**Cause.** For a domain, `resume` only took the lock, and told the agent that the VM had run. The mark was left to libvirt's later `cont`.

**Fix.** It is written and flushed before the agent is told. A destination that is killed in that flush leaves its source whole, [though stale](half-a-mark.md).

**Tests.** [test_libvirt_fence_waits.py](../../../tests/libvirt/test_libvirt_fence_waits.py).
