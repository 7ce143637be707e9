# pageferry-qemu ran itself for ever

**Fixed.** Cost: none.

Found by reading, and reproduced by the audit.

**How it showed.** Put at QEMU's own path, and without `/etc/pageferry/qemu`, it never ended.

**Cause.** It did not compare its target with itself.

**Fix.** It does, and says what to link.

**Test.** `test_it_does_not_run_itself_for_ever`.
