# A dry run promises a move that the waiting VMM refuses

**Open.** No cure was tried yet.

Found by an independent tester. The dry run exits with 0, and the move fails at its start, with the VM unharmed. That happens if the waiting VMM's tmpfs is too small, or if `--lend-pages` is asked of a VMM that does not allow it.

**Cause.** `prospect_for` knows only the host's free memory, and does not ask `GuestMemory::check_room`. And a VMM does not say in its Attach whether it allows lending.

**What is left to try.** Ask the move's own check, allowing for what the move would first free of the VMM's file. Lending needs a new question to the VMM.

**Tests.** Both in `tests/test_dry_run_agrees.py` are expected to fail.
