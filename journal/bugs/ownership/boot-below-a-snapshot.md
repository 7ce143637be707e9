# A boot on the image below a snapshot leaves the paused copy fresh

**Partly fixed.** Cost: each look at the fence also reads the mark of every backing image, in the blackout too.

Found by two independent testers. A third host still had the script from before a snapshot, and booted the base in the pause. The paused copy then ran on top of what that had written.

**Cause.** The fence knew only the top images.

**Fix.** QEMU's adapter also names their backing images, which are never written or locked. An entry of this VM that one has gained since this VMM first read it is a later run.
A destination first reads them as it attaches, and not at its load, which would miss a boot just after the save.
One that was started only after that boot still missed it. So a save now notes in the top image's mark how many copies the marks below have had, in the same write, and a load that finds more is refused. A base that was copied without its mark has fewer, and refuses nothing.
A boot by 17adea34 adds no entry, but makes those stale that are there. That counts too.

**What is left.** A boot by 17adea34 on a base that has no fresh entry of the VM, as after a snapshot by `qemu-img`. No fix is possible by reading the base: after such a boot we found its bytes, times and attributes all as they were. If its guest writes, it is [a writer that leaves no mark](writer-leaves-no-mark.md). Giving the base an entry would write to an image that thousands of VMs may share, and that QEMU's user may only read.

**Tests.** `test_no_copy_runs_after_a_boot_on_the_image_below_a_snapshot` in [test_qemu_fence.py](../../../tests/qemu/test_qemu_fence.py), and `test_a_boot_below_a_snapshot_counts_for_a_qemu_that_starts_later` and `test_a_boot_below_it_counts_with_the_released_adapter` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py). `test_a_boot_below_a_snapshot_counts_with_the_released_adapter` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py) is expected to fail.
