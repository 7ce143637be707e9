# A VM that is shut down just before its move is called lost

**Open.** A cure for most of it has passed the first test, and has yet to be merged.

Found by two independent testers. The guest powers off, or QEMU is told to quit, and a move begins while QEMU flushes its disks. QEMU exits with 0 in precopy, and the move was `lost`.

**Cause.** `LedgerNotes::note_shutdown` writes only into the ledger that the VMM has at that moment.

**The cure.** The library has to keep the note, and write it into each ledger that it is given.

**What that leaves.** A VMM that exits after the agent has begun the move, but before it has read the ledger, notes nothing. That is a moment, unless the VMM is stalled. The agent would have to be told at the shutdown.

**Tests.** `test_a_shutdown_just_before_the_move_is_no_loss` and `test_nor_is_it_if_the_vmm_never_reads_the_ledger` are expected to fail. `test_a_shutdown_that_was_taken_back_excuses_no_loss` guards the other side.
