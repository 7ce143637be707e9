# A restart ended an attempt that had just begun

**Fixed.** Cost: none.

Found by an independent tester of `retry`. The destination's agent was killed before the new attempt was on its disk. The next gave it the last attempt's ending and reason, and discarded its VMM. That cost one more `retry`.

**Cause.** A failure on the disk was taken for the migration's ending, though the source had kept the VM.

**Fix.** Such a failure says nothing of another attempt.

**Test.** `test_an_attempt_that_has_just_begun_outlives_the_destinations_agent`.
