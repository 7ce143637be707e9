# `adopt --undo` shut out a domain that started meanwhile

**Fixed.** It costs nothing.

Found by review, and shown by an independent tester. A domain started on pageferry just after `--undo` had looked for such domains. The settings that it needs were taken out, and it could no longer move.

**Cause.** All steps were planned before the first was taken.

**Fix.** The rest is planned anew once QEMU has its path back. A process that is still the emulator, or has yet to load the adapter, counts too.

The same review found that `adopt` restarted only libvirtd, so that a modular libvirt kept its old list of devices. It now restarts virtqemud too, where that has its socket. No real virtqemud was tried.

**Tests.** `test_undoing_leaves_what_a_domain_needs_that_starts_meanwhile` and `test_a_modular_libvirt_is_restarted_too`.
