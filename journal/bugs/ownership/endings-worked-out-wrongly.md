# Three endings that a host worked out later were false

**Fixed.** Cost: a destination whose disk lacks the source's last attempt says `unknown`, even if that attempt failed too. A move's ledger and record have one more field, and the record is not written before that of a cancel which it follows.

Found by an independent tester of the handover.

- **`failed`, of a VM that had run there.** A destination's old disk had only the first attempt, and took the source's last word on the second for its own. A last word that names another attempt now leaves it `unknown`.
- **`lost` for ever.** After a `retry --to` that failed and an `abandon`, the first destination was taken over. The source heard so, but looked only at the answer of its last destination. It now says `completed`, and names that host.
- **`failed` after `cancelled`.** A source whose disk had missed a cancel asked the destination, and took a call that failed for a no. It now also goes by [what it has itself shown](../../../src/agent/host/records/shown_figures.h).

**Second fix.** A reboot takes that note, and the source then still said `failed`. To wait for the destination would bring back [the bug](forgotten-cancel-leaves-both-waiting.md) that this ending cures. But the source works the ending out only from the VM's next move, so that now names the cancelled one before it. And no record reaches the disk ahead of a cancel that it names, so a row of missed cancels loses none.

**Out of its reach.** Someone removes the notes without a reboot, from a host whose disk has missed two of a VM's moves in a row. Only the later cancel is then known.

**Tests.** [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py), and `History.NoMoveReachesTheDiskBeforeTheCancelsThatItFollows`. `test_a_later_move_shows_that_the_vm_stayed` had demanded `failed` after a cancel, and now demands `cancelled`.
