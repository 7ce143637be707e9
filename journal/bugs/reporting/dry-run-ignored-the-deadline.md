# A dry run promised a move that its deadline failed

**Partly fixed.**

Found by an independent test.

**How it showed.** With `--max-postcopy 500ms --give-up-after 1s`, a dry run said that the VM would move in 3.7 s. The move failed after 1 s, in its first pass.

**Cause.** The dry run looked at the deadline only if postcopy was over the cap. A move counts no cap as met until a pass has ended.

**Fix.** The forecast says when the first pass ends, and the dry run names an earlier deadline as an obstacle.

**Test.** `test_a_dry_run_names_a_deadline_that_ends_the_first_pass` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py).

**What is left.** The fix's tester showed the same false promise where the deadline ends the second pass. No cure has been tried, and it has no test in the project yet.
