# A dry run promised a move that its deadline failed

**Partly fixed.**

Found by an independent test.

**How it showed.** With `--max-postcopy 500ms --give-up-after 1s`, a dry run said that the VM would move in 3.7 s. The move failed after 1 s, in its first pass.

**Cause.** The dry run looked at the deadline only if postcopy was over the cap. A move counts no cap as met until a pass has ended.

**Fix.** The forecast says when the first pass ends, and the dry run names an earlier deadline as an obstacle.

**Test.** `test_a_dry_run_names_a_deadline_that_ends_the_first_pass` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py).

**What is left.** The fix's tester showed the same false promise where the deadline falls after the first pass, and before any pass is as short as the cap. With `--give-up-after 4.5s`, the dry run predicted 5.6 s of precopy and no obstacle, and the move exited with 10. fa98b1fa does the same.
`apply_cap` compares only the first pass with the deadline, and then returns if the last postcopy fits the cap. No cure has been tried. The forecast could give the end of the first pass that fits the cap.
This has no test in the project. The case needs a deadline between two passes, whose ends depend on the guest's measured rate of writes, so it would not fail every time on a busy machine.
