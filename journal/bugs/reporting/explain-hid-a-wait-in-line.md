# `explain` hid a wait in line, or blamed the cores for it

**Fixed.**

Found by an independent test.

**How it showed.** A move waited its turn for 3.7 of its 4.3 s, and `explain` did not mention that. If the VM ahead of it had stalled, `explain` advised giving the source more cores.

**Cause.** The recording did not have the wait. Idle time of the link in that wait was put down to `turn`, which means that a lane was late.

**Fix.** The source records the wait, and `explain` names one of 250 ms or more on both hosts. Idle time in it has the new reason `in_line`, also in the metrics. The last release shows that reason as "unexplained".

**Test.** `test_explain_names_a_wait_for_the_turn` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py).
