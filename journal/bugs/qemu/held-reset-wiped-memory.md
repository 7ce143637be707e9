# On QEMU 10, a held reset had already reset the devices

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** After a `system_reset` at a source in postcopy, a TPM wiped the memory that was still being sent, and the guest ran on zeros.

**Cause.** QEMU resets in the order of registration. From QEMU 9 on our hook was added once the machine was built, which is after every device.

**Fix.** It is added by a module initializer, which QEMU runs once it has its types and before it makes a device.

**Test.** `test_a_held_reset_has_reset_no_device`. It fails on the old code with QEMU 10, and 7.2 is its control.
