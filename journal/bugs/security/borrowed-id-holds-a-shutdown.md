# A VMM keeps a shutdown from cancelling another VM's move

**Fixed.** Cost: none.

Found by an independent tester. It reads that move's id in `vmm.sock.moves`, and tells of an attempt of its own VM with this id, in postcopy. The shutdown then waits for the other's move, and leaves it in precopy.

**Cause.** `Attempts` takes any id, and in `end-migrations.sh` the last phase of an id counts.

**Fix.** An id belongs to the agent's own move or order that has it, and else to the first attempt. A later attempt with that id is in no list, status or report.

**Tried and undone.** The first cure gave each attempt a hash of the VM's name and the id that was told. An independent tester then went back to the last release, whose agent listed each attempt twice, and called one that was under way `unknown`.

**Not chosen.** Mending the script alone would have left `status ID` and `cancel ID` to find the liar's record.

**What stays.** A shutdown waits for an open attempt, true or not, up to its limit. A true one may be a postcopy, and a VMM can hold a move of its own VM open anyway.

**Tests.** `test_a_borrowed_id_does_not_keep_a_shutdown_from_cancelling` and `test_an_attempt_keeps_the_id_that_its_qemu_told_and_no_other_can_borrow_it`.
