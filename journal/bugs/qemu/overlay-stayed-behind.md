# A VM moved without its disk's overlay

**Fixed.** Cost: a VM whose disks or devices have changed moves only once the destination's script says the same, and not to an older adapter. A disk with `snapshot=on` no longer boots under `pageferry run`. Five more monitor commands before each pause.

Found by the audit.

**How it showed.** After `blockdev-snapshot-sync`, or with `-drive ...,snapshot=on`, the move said `completed`, and the guest's flushed writes were gone.

**Cause.** Only the memory backends were compared with those at the start. The destination opened whatever its script named.

**Fix.** A temporary overlay is refused at the start. At the pause the source lists each disk's chain of files, and sends what differs from its start behind QEMU's stream.
The destination refuses the load unless it has the same, and passes the demand on to the next host. From the pause on, no command can change a disk.

Comparing all names would refuse hosts that mount the same disks elsewhere, so only what has changed is compared. Refusing every changed VM at the source would have kept it there until its next boot.
The list is a trailer, so that old and new adapters still move unchanged VMs to each other: a running QEMU keeps the adapter that it started with.

**The first cure was not enough.** An independent tester of the VMM's side ended the backup in precopy: the source's disk was then as at its start, and a destination that had opened the overlay lost the writes.
So once any block job has run, all disks are compared, and a destination refuses the load if a name no longer stands for the file that it opened. The first cure also refused for good a chain with relative backing names after a job,
which QEMU then names by its options. The file's own name is now taken from those.

**Tests.** `test_no_vm_moves_onto_an_overlay_that_was_committed_in_precopy`, `test_a_vm_moves_after_a_job_on_images_with_relative_backing_names`, `test_a_vm_whose_disk_has_got_an_overlay_moves_only_where_that_is_known`, `test_no_job_overlay_or_device_gets_into_a_switchover`, and a row of `test_an_unsafe_qemu_is_refused_with_the_reason`.
