# A `yank` cut the adapter's monitor, and left the VM stopped

**Fixed.** Cost: a `yank` of that monitor, or of libvirt's behind the proxy, succeeds and does nothing.

Found by reading, and then shown.

**How it showed.** All that `query-yank` lists was yanked at the destination, in the pause. The move completed, and the VM stayed paused. It could not have moved again.

**Cause.** The adapter's monitor is a socket like any other, but nothing can connect to it a second time.

**Fix.** [The command passes over it](../../../src/vmm/qemu/hooks/yank_guard.cc). To refuse `yank` in the pause would have taken away the way out of a hung NBD connection, and left the time before.

**Test.** `test_a_yank_in_the_pause_spares_the_adapters_monitor`.
