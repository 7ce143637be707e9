# A dry run promises a move that the waiting VMM refuses

**Fixed.** Cost: none. A VMM with the last release's library does not tell whether it allows lending.

Found by an independent tester. The dry run exits with 0, and the move fails at its start, with the VM unharmed. That happens if the waiting VMM's tmpfs is too small, or if `--lend-pages` is asked of a VMM that does not allow it.

**Cause.** `prospect_for` knows only the host's free memory, and does not ask `GuestMemory::check_room`. And a VMM does not say in its Attach whether it allows lending.

**Fix.** The dry run asks the move's own check, allowing for what the move would first free of the VMM's file. The library adds a line on lending to the VMM's description of its machine, which the last release's agent passes over.

**A wrong start.** `check_room` itself first allowed for what the files hold. A file's blocks may lie outside the regions, so that would have loosened the move's check.

**Tests.** Both in `tests/test_dry_run_agrees.py`.
