# The verdict said "cannot move" of a domain that moved

**Fixed.**

Found by an independent test, with an old SCSI controller, memory that the emulator had shared, and `allow-cleartext-unsupported`.

**Cause.** The verdict had its own copy of the rule for that file, which left out shared private memory and vhost-user.

**Fix.** The verdict and a move both call `permission_for_domain()`. It costs nothing.

**Test.** `test_the_verdict_counts_the_permission_that_a_move_would` in `tests/libvirt/test_libvirt_private_memory.py`.
