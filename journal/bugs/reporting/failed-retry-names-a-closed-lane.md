# A `retry` that failed at once did not always say why

**Fixed.** No cost.

Found as `test_the_failure_of_a_later_attempt_does_not_speak_for_a_stalled_first_copy` timed out, in 13 of 100 runs on 32 cores at a load of about 100.

**How it showed.** The destination has no VMM, and the attempt fails within milliseconds. The source's log had that reason, but its `status` asked for `retry` or `abandon` with that of a closed connection.

**Cause.** `Source::waiting_for` gives the latest trouble of any lane. The failure uses the operator's word up, so no lane calls again. One that the destination closed a moment later thus had the last word for good.

**Fix.** Once the source waits for an operator, only a status from the destination replaces the reason.

**Test.** `ARetryThatFailsSaysWhyThoughAnotherLaneIsClosedLater` in [handover_test.cc](../../../src/core/migration/handover_test.cc) makes the race certain.
