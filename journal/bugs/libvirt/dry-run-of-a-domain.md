# The dry run of every domain said that it would not move

**Fixed.** Cost: a domain has no dry run.

Found by the audit.

**How it showed.** "would NOT move ... no VMM waits", with exit 16, of a domain that `migrate` then moved.

**Cause.** libvirt starts the destination's QEMU only as a move begins.

**Fix.** It is refused, with the reason. Asking only about room would still have predicted a postcopy that libvirt's flags may forbid.

**Test.** `test_a_dry_run_of_a_domain_says_that_it_cannot_tell`.
