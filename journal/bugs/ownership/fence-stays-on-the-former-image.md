# After a snapshot or a mirror, the fence asks only the former image

**Fixed.** Cost: every `cont` outside a move lists the disks, and a snapshot writes the new image's mark.

Found by an independent tester. A guest was stopped or saved after a snapshot or a pivot, and the VM was booted on the new image. `cont` then ran the old copy. And when the storage that a mirror had left hung, so did `cont`.

**Cause.** The disks were listed again only at a plug, a move or a refusal. The last had the opposite fault, which we found by reading: a snapshot made a stale copy fresh.

**Fix.** They are also listed after a snapshot, and before a `cont` or QEMU's own migration. A guest that stands still gets its entry on a new image then, and its entry on an image that has become a backing image still counts.

**Three more,** by a tester of that fix, all with `locking=off`. A block job made a refused copy fresh, so an image that has shown a later run is now kept. A boot on the base ran beside the guest for good, so the renewal now reads the backing images of such a VM. And after a commit below a filter, the top was taken for a backing image, since it is listed as both. Their tests are `test_a_refusal_outlasts_a_pivot_until_the_mark_is_removed`, `test_a_guest_is_stopped_after_a_boot_on_its_unlocked_base` and `AnImageBelowAFilterIsLockedAgainAfterACommit`.

**Limits.** Nothing tells of a pivot, so a run on the old image counts only if it was seen before. With `locking=off` and no directory, a whole run on the new image is missed if the guest has stood still since that pivot.

**Tests.** `test_a_saved_guest_is_stale_after_a_boot_on_its_new_image`, `test_a_stopped_guests_snapshot_hides_no_boot`, `test_cont_does_not_wait_for_storage_that_the_vm_has_left` and `test_snapshots_and_commits_need_no_word` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
