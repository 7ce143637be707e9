# A VMM keeps a shutdown from cancelling another VM's move

**Open.** No fix was tried, for lack of time.

Found by an independent tester. It reads that move's id in `vmm.sock.moves`, and tells of an attempt of its own VM with this id, in postcopy. The shutdown then waits for the other's move, and leaves it in precopy.

**Cause.** `Attempts` takes any id, and in `end-migrations.sh` the last phase of an id counts.

**A likely cure.** Give attempts ids that no move can have, and have the script judge each entry of the list by itself.

**Test.** `test_a_borrowed_id_does_not_keep_a_shutdown_from_cancelling` is expected to fail.
