# An ending that the disk had missed was open again after the agent's restart

**Fixed.** After a reboot the host says `unknown`, since no fix can bring the ending back. Cost: a few more fields in [the note beside the sockets](ending-opens-again.md). Such an ending lacks its reason and its times, and `abandon` is refused for it, as for any other.

Found by an independent tester, with a full disk and with an old one. No VM was harmed.

**How it showed.** A destination had shown `completed` or `lost`, or a source `lost`, `failed` or `cancelled`, and its disk lacked that. Once the VMM had exited, a restarted agent showed the move as waiting for its VMM. `abandon` then made it `unknown`.

**Cause.** The ledger had gone with the VMM. The note closed only a destination's `failed` and `cancelled`, since other endings come with duties that it does not hold.

**Fix.** The note has those endings too, and the agent shows and reports them once the VMM cannot return. The record itself stays open, so no VM is resumed or discarded on the note's word, and a source still asks its peer.
To close the record was weighed, and not tried: a VMM that did return could no longer add what its ledger knows, and a source would stop asking whether a `lost` VM has been taken over.
A source's `cancelled` or `failed` [is now closed and told](unsaved-cancel-is-never-told.md), since neither objection holds for those once the VMM has gone.

**The rest.** The note at first left out endings whose outcome alone would mislead: a VM that is still paused, has arrived stopped or runs twice, and a source's `completed`, since its disk may name an earlier destination. It now has those flags and that host, so it holds every ending.
A reboot takes the note. A disk that took no write is then the same whether the move completed, failed or was cut short by the reboot, so no program can tell those apart, and [the host says `unknown`](ending-opens-again.md).
A disk that has only an earlier attempt [has been dealt with since](later-attempts-ending-opens-again.md).

**Tests.** `test_an_ending_that_a_full_disk_has_missed_outlasts_the_agent` in [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py). `test_after_a_reboot_such_an_ending_is_unknown_and_not_awaited` replaces one that demanded the lost ending. The last three of [test_unknown_endings.py](../../../tests/reporting/test_unknown_endings.py) have the flags.
