# An ended move said for ever that it waited for the disk

**Fixed.** It costs nothing. Records that have the words keep them.

Found by an independent tester, in 142 records. After a slow resume or a restart, an ended move was "waiting for the disk here, to record the ending". The runbook says to mend that disk, which was sound.

**Cause.** That wait is shown if the record is the next task, and the ending was decided over `link.silence` ago. The record was written from the same status, wait and all.

**Fix.** `Migration::write_status` leaves it out of the ending's record.

**Test.** `test_a_move_that_ended_after_a_slow_resume_waits_for_no_disk`.
