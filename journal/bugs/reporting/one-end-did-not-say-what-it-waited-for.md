# Only one end of a move that stood still said what it waited for

**Fixed.** Cost: none.

Found by stopping either VMM, either agent or the link at each of ten points of a move, and asking both agents. One of them always named the wait. But the destination said nothing while its own VMM hung in the load, or while the source's hung in the pause. And the source said nothing once it had sent everything to a VMM that did not resume.

**Cause.** Those waits had no text at that end.

**Fix.** They have one, after as long as any other wait. A destination whose source stalls just after its hello still takes four times `link.silence` to call it out of reach.

**Test.** `test_both_ends_say_what_a_move_that_stands_still_waits_for` in [test_dead_ends.py](../../../tests/transfer/test_dead_ends.py).
