# A `retry` that fails at once may not say why

**Open.** Found as `test_the_failure_of_a_later_attempt_does_not_speak_for_a_stalled_first_copy` timed out, in 13 of 100 runs on 32 cores at a load of about 100.

**How it shows.** The destination has no VMM, and the attempt fails within milliseconds. The source's log has that reason, but its `status` never asks for `retry` or `abandon` with it.

**Cause,** by reading only. `Source::waiting_for` prefers the latest trouble of any lane to the attempt's failure. A lane that the destination closes a moment later would replace it, and none calls again. That code is as in 17adea34, where this was not tried.

That test still expects the right answer, and so can fail a whole run. No test makes the race certain.
