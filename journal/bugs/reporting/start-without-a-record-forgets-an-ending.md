# An agent that starts without a move's record forgets its ending

**Open.** No cure was tried yet.

Found by an independent tester.
- If the disk was full before the move began, `status ID` exits with 4 after a restart, and `status VM` answers from an earlier move.
- If the agent starts once on an empty disk, and a backup from the middle of the move is then put back, a completed move is shown as waiting.

**Cause.** The note beside the socket has the ending, but `ShownFigures::recall` deletes a source's note whose record the disk lacks. Nor has that note the VM's name.

**What is left to try.** Keep such notes, up to a bound, with enough in them to list the move.

**Tests.** `test_the_ending_of_a_move_that_began_on_a_full_disk_outlasts_a_restart` and `test_an_ending_outlasts_an_empty_disk_and_then_an_old_one` are expected to fail.
