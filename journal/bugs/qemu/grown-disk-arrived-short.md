# A disk that had grown during a move arrived with its old size

**Fixed.** Cost: under `pageferry run`, a move fails if a disk was resized after the destination had opened it, and has to be repeated. After a resize, a destination whose adapter does not know sizes is refused.

Found by an independent tester of the connectors.

**How it showed.** A SCSI disk got `block_resize` in precopy, and the guest wrote beyond the old end. The move completed, and all I/O there then failed. QEMU's own migration does the same.

**Cause.** The device notes the size as QEMU starts, and the stream does not carry it.

**Fix.** The inventory has each disk's size. A resize counts as a change even if it is undone, since the destination may have started in between.

**Failed attempts.** At first sizes were demanded after any block job, which shut older adapters out. Then they were demanded only after a resize, but a commit also grows a base to its overlay's size. Independent testers found both.
Now a size that differs from the start is always demanded. After a job, all sizes go in a second inventory, which older adapters pass over. So such an adapter can still take a base that it had opened before a commit, if the source had started on the overlay.

**Tests.** `test_a_vm_moves_only_to_a_qemu_that_knows_the_size_of_its_disk`, `test_nor_to_one_that_has_opened_a_base_before_a_commit_grew_it`, `Inventory.AfterABlockJobAnAdapterThatKnowsNeitherAddressesNorSizesWillDo`.
