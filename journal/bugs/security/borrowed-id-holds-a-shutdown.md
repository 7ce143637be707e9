# A VMM keeps a shutdown from cancelling another VM's move

**Fixed.** Cost: after going back to the last release, its agent lists a running QEMU's attempts a second time, under the ids that the QEMU tells.

Found by an independent tester. It reads that move's id in `vmm.sock.moves`, and tells of an attempt of its own VM with this id, in postcopy. The shutdown then waits for the other's move, and leaves it in precopy.

**Cause.** `Attempts` takes any id, and in `end-migrations.sh` the last phase of an id counts.

**Fix.** An attempt's id is now 64 bits of a SHA-256 of the VM's name and the id that was told, so a QEMU cannot aim it. One that the last release has stored keeps its id.

**Not chosen.** Mending the script alone would have left `status ID` and `cancel ID` to find the liar's record. A random id would differ after the loss of the file.

**What stays.** A shutdown waits for an open attempt, true or not, up to its limit. A true one may be a postcopy, and a VMM can hold a move of its own VM open anyway.

**Tests.** `test_a_borrowed_id_does_not_keep_a_shutdown_from_cancelling` and `Attempts.HaveIdsThatNoQemuChoosesUnlessTheLastReleaseHasStoredThem`.
