# A dry run promises a move that the waiting VMM refuses

**Fixed.** Cost: none. A VMM with 17adea34's library does not tell whether it allows lending.

Found by an independent tester. The dry run exits with 0, and the move fails at its start, with the VM unharmed. That happens if the waiting VMM's tmpfs is too small, or if `--lend-pages` is asked of a VMM that does not allow it.

**Cause.** `prospect_for` knows only the host's free memory, and does not ask `GuestMemory::check_room`. And a VMM does not say in its Attach whether it allows lending.

**Fix.** The dry run asks the move's own check, allowing for what the move would first free of the VMM's file. The library adds a line on lending to the VMM's description of its machine, which 17adea34's agent passes over.

**A wrong start.** `check_room` itself first allowed for what the files hold. A file's blocks may lie outside the regions, so that would have loosened the move's check.

**Reported again, on crowded cores.** Both tests were said to have failed with b1b81e6d, and no log was kept. That was not reproduced: they passed 50 times each with 16 at once on four cores, and 50 times each with 12 at once beside 24 busy loops on two. Reading found no step of the tmpfs's check that depends on time, and a VMM that has not attached or answered is an obstacle. With 17adea34's programs both fail with just that symptom, so programs from before this fix are the likeliest cause. That is a guess.

The search did find another way to the false promise. The destination asked its VMM only if the source had sent traits, and a source that cannot read `/proc/cpuinfo` may have none. It now also asks whenever the move would lend pages.

**Tests.** All in `tests/transfer/test_dry_run_agrees.py`.
