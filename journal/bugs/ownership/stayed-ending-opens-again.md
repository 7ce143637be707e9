# A source's `cancelled` or `failed` was open again after a restart, though its VMM was still there

**Fixed.** Cost: a source that has lost the note too goes on calling its peer until the VM's next move is on record.

Found by an independent tester of the core, with a full disk and with an old one. No VM was harmed.

**How it showed.** The disk lacked the ending of a move, the VM began its next, and the agent restarted. The first move was shown as waiting for its VMM. If its destination was silent, that lasted 5 s, in which `abandon` turned it into `unknown`. If the restart fell after the next move's pause, it lasted as long as the VMM stayed.

**Cause.** [The note beside the sockets](unsaved-ending-opens-again.md) was not shown while the VMM was attached, since the source was to [work the ending out from the later move](forgotten-cancel-leaves-both-waiting.md). But it did so only after a call to the peer. And it gave up at the first answer, though a move that is picked up after its pause is saved only when it ends.

**Fix.** The noted ending is shown at once, and outranks what the peer says, so `failed` does not turn into `cancelled`. Without a note, the source looks for the later move again for as long as the VMM is attached.

**Tests.** `test_a_missed_cancel_stands_while_the_vm_moves_on_and_the_peer_is_silent` and `test_a_missed_cancel_outlasts_a_restart_in_the_pause_of_the_next_move` in [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py).
