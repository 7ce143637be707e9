# Writes to the flash just before the stop were erased

**Fixed.** Cost: [a few milliseconds of blackout](../../decisions/stop-before-the-save.md#cost).

Found by an independent tester.

**How it showed.** Bytes that the guest had programmed into the flash for UEFI variables, and read back, were erased at the destination, and then in their file. Four moves lost 5 to 186 bytes, and said `completed`, also with `--verify`.

**Cause.** QEMU's migration copied the flash while the guest still ran, and the device marks none of its writes as dirty.

**Fix.** [The guest is stopped before QEMU copies anything](../../decisions/stop-before-the-save.md). That holds for all memory that a device has of its own, whether or not it marks that. To mark the flash at the stop would have cured this one device.

**Test.** `test_all_that_a_guest_has_written_to_its_flash_arrives`.
