# `cache=unsafe` was not refused

**Fixed.** Cost: a VM with such a writable disk no longer boots under `pageferry run`.

Found by the audit.

**How it showed.** With a page cache on each host, the destination read old data, and the source's cache was later written over its new writes.

**Cause.** QEMU flushes nothing for such a disk at the pause, and the adapter looked at no block node.

**Fix.** Any writable node with `no-flush` is refused, at the start and before the pause. libvirt has a guard of its own, which its user overrules with `--unsafe`, so its domains are left to that.

**Test.** Two rows of `test_an_unsafe_qemu_is_refused_with_the_reason`.
