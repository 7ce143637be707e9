# A drain did not answer for a move that called its destination by another name

**Fixed.** Cost: if the source of such a move cannot tell how it ended, the VM counts as perhaps lost, even if it has arrived.

Found by an independent tester of the operator's side.

**How it showed.** A VM was moved by hand to a second name of its destination's certificate, and its source was then drained and lost power in postcopy. `drain` exited with 0 while the VM stood frozen, and after it had been lost.

**Cause.** A move that somebody else has begun got a claim only if this planner had heard a host of just that name.

**Fix.** Each gets one. If the cell has no such host, as for one of another cell, only the source's word counts.

Reading then showed that a move by hand was also passed over if it began and was lost between two planners. Either host's word now counts if that was after the source was taken out, and a drain is not done while a VM waits for memory from its host.
The first cure took only the source's word, and went by the last change of its mark, which a repeated `drain` moves. A tester of this fix found both.

**Tests.** `Fate.ADrainAnswersForAMoveThatBeganAndWasLostBetweenTwoPlanners`, `.ADrainAnswersForAMoveOfWhichOnlyItsDestinationTells`, `test_a_drain_answers_for_a_move_that_calls_its_destination_by_another_name`, `Fate.ADrainAnswersForAMoveToAHostThatItDoesNotKnowByThatName`.
