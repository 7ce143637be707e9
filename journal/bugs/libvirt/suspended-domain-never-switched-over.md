# A suspend froze a domain without a dirty log for good

**Fixed.** A domain that is resumed just as its move pauses it can now stand still for longer than the allowed downtime. A running QEMU keeps its old adapter.

Found by an independent tester. A domain of 4 GiB with a `vmxnet3` has no dirty log, and so moves with `--postcopy`. `virsh suspend`, `--timeout` or Nova's force-complete paused it, and the move never ended: 15,000 passes in 24 s, of a guest that stood still. QEMU's own migration ends at once.

**Cause.** The time to compare all memory was held against the allowed downtime, though the guest was down already.

**Fix.** From libvirt's `stop` until QEMU's next `RESUME`, the adapter allows the agent any downtime. It does not go by QEMU's `STOP`, which the move's own pause causes too.

**A wrong guess** was that a domain which was started paused would hang too. libvirt refuses `--postcopy` for it. Not tried: one that QEMU itself pauses in mid-move, as for an I/O error, is still held to the downtime.

**Test.** `test_a_suspend_ends_the_move_of_a_domain_without_a_dirty_log`. It also shows that the limit holds again after a resume.
