# A VM was lost whose source's VMM died in a resume that had not started it

**Partly fixed.** No fix is possible for a death after the note. Cost: such a VM waits for `retry` or `abandon`. A VMM that is running keeps the library that it started with.

Found by the check of the promises. After a failed move, QEMU's `cont` failed for up to 30 s over a locked disk, or hung. If QEMU died meanwhile, the source said LOST, though it had all of the VM and no instruction had run since the pause.

**Cause.** The note that [says whether the VM may have run again](dying-vmm-was-given-the-vm-back.md) was written when the order to resume was read. Only libvirt's QEMU wrote it later, and even that one before it had tried for its disks.

**Fix.** Every QEMU writes it as the VM starts or is reset, before any device hears of that. For any other VMM the library writes it just before the `resume` callback, and so not while that waits behind another. Such a VMM can put it off with `PAGEFERRY_TELLS_OF_RUN`.

**Why it cannot come later.** The note and the first instruction cannot be one step. If the note came second, a VMM that died between the two would look like one that never ran the VM, and the saved registers would be run on memory and disks that have moved on.
Comparing memory cannot tell either, since a device may have written to a disk or the network alone. So from the note on, the VM counts as running at the source, and dies with its VMM like a VM that was never moved.

The same holds at a destination. A VMM that died one instruction earlier and one that died one later leave the same memory, disks and ledger, unless that instruction happened to write. `test_so_does_one_that_dies_just_before_the_first_instruction` shows the loss, and is expected to fail.

**Wrong guess.** The flag alone did not cure QEMU: `cont` passes the gate once before it takes the disks, and that counted as a start.

**Tests.** `test_a_vm_is_kept_whose_qemu_dies_in_a_resume_that_has_not_started_it`, `test_but_not_one_that_its_user_has_started_or_reset_meanwhile` and `SourceTest.AResumeThatWaitsBehindAnotherCallbackHasNotBegun`.
