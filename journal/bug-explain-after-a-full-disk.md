# After a full disk, `explain` lacks its own half and says that nothing is missing

**Open.** No cure has been tried yet.

Found by [the second check of the promises](promises-checked.md), once in the replays of one seed. The source's disk was full until just after the move. Its `explain` then had no passes and neither the pause nor the save, gave a blackout of 42 ms where the destination had 77, and had `"missing": []`.

**Cause.** The observer's last save fails and is not repeated. The debrief then reads this host's half from the disk, adds the peer's, and saves that. Nothing asks whether the host's own half is whole.

**A cure to try.** Hand the recording to the debrief in memory, and name a gap whenever an ended move's own half is not complete.

**Test.** `test_explain_says_that_it_lacks_what_the_disk_did_not_take`, an expected failure.
