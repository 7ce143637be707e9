# An old move on a restored disk passed for the one that had lost its VM

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** A source lost power in a drain's move, and came back with a backup in which that VM had once left it for a third host. The VM ran nowhere, and `drain` exited with 0.

**Cause.** The planner had not heard that old ending, and matched it to the move that it was watching by the VM's name. It compared the VMMs only if the destination was the same.

**Fix.** It always compares them.

**Test.** `Fate.NorDoesAnEarlierDepartureOnARestoredDisk`.

In one of the tester's three random runs, old records of moves that were still open gave a false "may have been lost". That has [its own page](old-open-record-called-a-loss.md).
