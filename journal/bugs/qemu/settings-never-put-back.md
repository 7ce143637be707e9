# Settings that could not be put back at once never were

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** With the capability `background-snapshot` on QEMU 10, a VM that had arrived refused every `savevm` and `migrate` for good.

**Cause.** The settings were put back once, at the resume. QEMU then tries its own userfaultfd on memory that is still registered with ours.

**Fix.** They are put back again at the ending, and then each second until it works or another move begins.

**Test.** `test_settings_that_qemu_refuses_in_postcopy_are_put_back_after_it`. It fails on the old code with QEMU 10.
