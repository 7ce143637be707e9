# Both hosts waited for ever after a cancel that the source's disk had missed

**Fixed.** Cost: none. If neither host still knows of the cancel, the move is shown as failed.

Found by an independent tester of the core, in a recorded history.

**How it showed.** A move was cancelled in the pause, while the link was down and the source's disk was full. The VM began its next move, and the source's agent restarted. It then waited for a VMM that was attached already, and the destination kept its copy, and would accept a `take-over`.

**Cause.** The next move had replaced the ledger, and the disk had no ending. Such a source only asked its destination, which knew no ending either.

**Fix.** A later move by the same VMM proves that the VM stayed. The source ends the record so, and tells the destination. If that has been taken over meanwhile, it raises the alarm of a double run, where it used to say `completed`.

**What is left.** A source whose disk is empty does not know whom to call, so there the destination still needs an `abandon`.

**Test.** `test_a_later_move_shows_that_the_vm_stayed`.
