# A rollout doubted a move that its destination had called completed

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** The source lost power at the end of a move. When it was back and said `unknown`, the rollout paused.

**Cause.** The destination's word counted only once the move's claim had been settled.

**Fix.** It counts as soon as it has been heard.

**Tests.** `RolloutAnswers.NorIsAMoveThatItsDestinationHasCalledCompleted`.
