# A host that brought a grant from a cell with a fast clock got no next one

**Fixed.** Cost: none.

Found by an independent tester.

**How it showed.** A host with a grant was moved to another cell, rebooted, and gave the lock back. Its next `pre-reboot` only ever got 503.

**Cause.** Grants are numbered by the time, and any with a number below that of the last one to be given back counts as given back.

**Fix.** A new grant's number is above that one too.

**Test.** `Clocks.AGrantFromACellThatIsAheadBarsNoLaterOne`.
