# After a `retry` or a restart, the blackout is too short or laid on the wrong step

**Fixed.** Cost: one more field in the notes of a `Status`, and one more step. `explain` leaves out the steps of attempts that failed, and the faults and the link's cuts between them.

Found by an independent tester of `retry`. The destination's `explain` gave a blackout of 11 ms for a VM that had stood for 3.9 s. The source's blamed the sending of the state and a cut link for its wait for the operator.
The check of the promises then found the same without a `retry`: with the source's agent away in the pause, either host's `status` gave a few milliseconds of several seconds.

**Cause.** Each host timed only what it had seen. A destination began at the arrival of the state, and a restarted source stopped at its own handover. Each step was timed once, by the first attempt. And a recording stopped for good at an ending, though a source can take that back.

**Fix.** The source's notes say how long ago it stopped the VM, and the destination's how long ago it resumed it, so `status` has both edges to within the notes' 20 ms. All before the last attempt is one step, `earlier_attempts`. A source that has lost its steps with its disk cannot be given them back, so `explain` says that they are missing.
A peer of an older version tells neither edge, nor does one that has ended the migration before the source's agent is back. The figure is then still this host's own part.

**Wrong guess.** At first the destination was only to add the length of that step, which would have missed the cases without a `retry`.

**A second cause.** The check of the promises found a destination's `explain` giving 96 ms of a blackout of 3.6 s, when the debrief had failed. Without the end of the source's step, nothing ties the two clocks, and the load was laid at that step's beginning.
`status` was right, so `explain` now counts the difference as `unexplained`, and says that it lacks steps. That also covers steps which a restart of the destination's agent has taken.

**A third.** The check also found a destination's `status` falling from 1215 ms to 409 ms for good. Its agent was killed after the resume, and the next completed before it had heard the source. The ledger now keeps when the VM stopped.

**Tests.** `test_status_has_the_whole_blackout_though_the_next_agent_never_hears_the_source`. `test_both_hosts_count_the_wait_for_a_retry_as_blackout`, `test_both_hosts_count_the_absence_of_the_sources_agent_as_blackout` and `test_explain_says_when_the_source_has_lost_its_steps`, in [test_second_attempt.py](../../../tests/handover/test_second_attempt.py).
`test_explain_has_the_whole_blackout_though_a_cut_hid_the_pause`, in [test_restarted_destination.py](../../../tests/handover/test_restarted_destination.py), and `Explain.ADestinationWithoutTheSourcesLastStepsStillHasTheWholeBlackout`.
