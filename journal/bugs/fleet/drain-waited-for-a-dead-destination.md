# A drain waited for ever for a destination that had been called dead

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** A destination died for good, and was forgotten before the move was abandoned at its source. That source stayed `draining`, and was granted no reboot. No order about the destination helped any more. With `--dead`, it had to be given again.

**Cause.** The claim was kept since its source still told of the move, and then waited to hear the destination.

**Fix.** The claim notes that its destination was called dead. The VM counts as perhaps lost once the source has given up.

**Test.** `Fate.NobodyWaitsForADestinationThatWasCalledDeadBeforeItsSourceGaveUp`.
