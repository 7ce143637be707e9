# After a `retry`, the blackout is too short or laid on the wrong step

**Open.** No cure has been tried.

Found by an independent tester of `retry`. The destination's `explain` gave a blackout of 11 ms for a VM that had stood for 3.9 s. The source's blamed the sending of the state and a cut link for its wait for the operator.

**Cause.** Each attempt at a destination times only itself, and the blackout has no step for that wait.

**Test.** `test_a_destination_counts_the_wait_for_a_retry_as_blackout`, an expected failure.
