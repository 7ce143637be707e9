# A boot on the image below a snapshot leaves the paused copy fresh

**Partly fixed.** Cost: each look at the fence also reads the mark of every backing image, in the blackout too.

Found by two independent testers. A third host still had the script from before a snapshot, and booted the base in the pause. The paused copy then ran on top of what that had written.

**Cause.** The fence knew only the top images.

**Fix.** QEMU's adapter also names their backing images, which are never written or locked. An entry of this VM that one has gained since this VMM first read it is a later run.
A destination first reads them as it attaches, and not at its load, which would miss a boot just after the save. One that is started only after that boot still misses it, and a boot by 17adea34 adds no entry.

**Tests.** `test_no_copy_runs_after_a_boot_on_the_image_below_a_snapshot` in [test_qemu_fence.py](../../../tests/test_qemu_fence.py). `test_a_boot_below_a_snapshot_counts_for_a_qemu_that_starts_later` and `test_a_boot_below_a_snapshot_counts_with_the_released_adapter` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) are expected to fail.
