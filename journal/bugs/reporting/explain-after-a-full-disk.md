# After a full disk, `explain` lacked its own half and said that nothing was missing

**Fixed.** Cost: `explain` has one more kind of gap, `recording_cut_short`.

Found by [the second check of the promises](../../measurements/promises-checked.md), once in the replays of one seed. The source's disk was full until just after the move. Its `explain` then had no passes and neither the pause nor the save, gave a blackout of 42 ms where the destination had 77, and had `"missing": []`.

**Cause.** The observer's last save failed and was not repeated. The debrief then read this host's half from the disk, added the peer's, and saved that. It also sent that stale half to the peer. Nothing asked whether the host's own half was whole.

**Fix.** The debrief gets the recording from memory, so the peer hears all of it and each of the debrief's saves repairs the disk's. If none of those succeeds either, `explain` sees that an ended move's recording is not complete, and says so.

**Tests.** `test_explain_says_that_it_lacks_what_the_disk_did_not_take`, `Explain.ARecordingThatStopsBeforeTheEndIsAGap`.
