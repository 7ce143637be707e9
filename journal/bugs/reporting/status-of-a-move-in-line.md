# Status was false for a move that waited its turn

**Fixed.**

Found by an independent test.

**How it showed.** A move in line said `tracking none, so all memory is compared`, with no reason, although it was going to use its dirty log. Once it had begun, it said that 89 s were left, half a second before its end.

**Cause.** The log is put off until the turn, and nothing noted that. The time left was extrapolated from the move's start, so the wait counted as work.

**Fix.** The line now says when the log comes on, and the guess leaves the wait out. The ledger keeps the wait on both hosts, so it outlives an agent, and a destination needs nobody to have looked at it meanwhile.
The average rate of a move that has ended had counted the wait too, and after a restart the whole time for only the new agent's bytes. It now has that agent's time, less its waits.

**Tests.** `test_a_move_in_line_says_when_its_dirty_log_comes_on` and `test_a_wait_in_line_outlives_the_agent_and_counts_in_no_rate` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py), and the two tests `LeavesOutTheWait...` in [time_left_test.cc](../../../src/agent/observing/time_left_test.cc).
