# An ended move says for ever that it waits for the disk

**Open.** A cure of one line has passed the test, and has yet to be merged.

Found by an independent tester, in 142 records. After a slow resume or a restart, an ended move was "waiting for the disk here, to record the ending". The runbook says to mend that disk, which was sound.

**Cause.** That wait is shown if the record is the next task, and the ending was decided over `link.silence` ago. The record was written from the same status, wait and all.

**The cure.** `Migration::write_status` has to leave it out of the ending's record.

**Test.** `test_a_move_that_ended_after_a_slow_resume_waits_for_no_disk` is expected to fail.
