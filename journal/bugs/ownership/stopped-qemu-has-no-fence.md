# A QEMU whose guest stands still has no fence

**Partly fixed.** Cost: a boot writes the mark, and every `cont` reads it, on images too. A boot beside a stopped guest makes that guest stale.

Found by four independent testers. With the fence's directory, a guest was stopped by `stop`, `virsh suspend` or an I/O error, and the VM was booted on another host. A later `cont` ran the old copy on the changed disks. If the stopped VM was being moved, it arrived as a fresh copy.

**Cause.** QEMU gives up the directory's lock at every stop, but only a move's pause got an entry in the mark. So the boot had nothing to make stale.

**Fix.** The write that notes a run also adds a fresh entry for the VMM that runs. Every start and every pause checks it, and a save gives it its digest. See [the decision](../../decisions/fence-entries.md).

**What failed.** To add the entry at the stop fails in the model (`BUG_ENTRY_IS_ADDED_AT_STOP`): a host that has lost its lock writes after the other's run, and passes for fresh. To keep the lock through a stop would refuse QEMU's own migration, whose source outlives the destination's start.

**A bug that this caused.** An independent tester booted an image that a mirror had left behind. The fence still read it, and refused the true guest's `cont`. Before a start, the adapter now lists the disks again.

**What is left.** That tester also found that a copy which comes by QEMU's own migration or `virsh restore` [had no entry](restored-domain-has-no-entry.md), and that this [makes a stale copy fresh](qemus-stream-makes-a-copy-fresh.md).

**Tests.** [test_qemu_fence_stops.py](../../../tests/qemu/test_qemu_fence_stops.py), and `AGuestThatIsStoppedIsStaleAfterABoot`.
