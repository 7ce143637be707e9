# A VM that was shut down just before its move was called lost

**Fixed.** No cost. It needs today's agent and library.

Found by two independent testers. The guest powers off, or QEMU is told to quit, and a move begins while QEMU flushes its disks. QEMU exited with 0 in precopy, and the move was `lost`.

**Cause.** `LedgerNotes::note_shutdown` wrote only into the ledger that the VMM had at that moment.

**Fix.** The library also sets `O_APPEND` on its descriptor of the pagemap, which is only ever read. Every agent is given that very open file as the VMM attaches, so it can read the flag after the VMM has gone.

**What was tried first.** To write the note into each ledger that the VMM is given. That failed for a VMM which exits after the agent has begun the move, and before it has read the ledger.

**Not chosen.** A message. The last release's agent hangs up on one that it does not know, and the core may learn of the exit before a message has been read.

**Tests.** `test_a_shutdown_just_before_the_move_is_no_loss` and the two after it, in [test_shutdowns_and_throttles.py](../../../tests/service/test_shutdowns_and_throttles.py).
