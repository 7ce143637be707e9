# A drain outlasted its deadline, and did not say what it waited for

**Fixed.** Cost: none.

Found by an independent tester of the operator's side, in [an earlier cure](move-to-another-name-had-no-claim.md).

**How it showed.** A source crashed in the postcopy of a move by hand, between two planners, and lost its disk. `drain --deadline 6s` never ended, and named no VM.

**Cause.** The drain rightly waited for the VM that lacked memory from its host. But the host was empty, so the deadline counted as met and was dropped.

**Fix.** The deadline stays, and that VM is listed.

**Test.** `Fate.ADrainNamesAVmThatWaitsForItsMemoryAndKeepsItsDeadline`.
