# A destination on an empty or damaged disk forgot a boot that it had seen

**Fixed.** Cost: the note of such a migration stays until the host reboots, and so long the host refuses it another attempt.

Found by an independent tester of [an earlier fix](full-disk-forgot-a-boot.md). The VM had been booted afresh at the destination, and had exited. That agent was restarted without its record, and a `retry`, on the operator's false word, then ran the old copy.

**Cause.** An agent dropped the notes of migrations for which it had no record, and asked about a later boot only if it had one.

**Fix.** A note that tells of a boot is kept, and refuses an attempt by itself. It also answers a source that is about to send the VM elsewhere, which no test shows.

**Test.** `test_no_retry_runs_a_copy_after_a_boot_that_the_destination_has_seen` in [test_gaps_after_restarts.py](../../../tests/reporting/test_gaps_after_restarts.py).
