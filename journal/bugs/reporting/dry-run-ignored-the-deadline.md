# A dry run promised a move that its deadline failed

**Fixed.**

Found by an independent test.

**How it showed.** With `--max-postcopy 500ms --give-up-after 1s`, a dry run said that the VM would move in 3.7 s. The move failed after 1 s, in its first pass.

With `--give-up-after 4.5s` it did the same for a deadline after the first pass, and before any pass was as short as the cap.

**Cause.** The dry run had rules of its own for a cap. It looked at the deadline only if postcopy was over the cap, and our first fix added only the first pass. A move holds its deadline until a pass fits the cap. It also compares the cap with its latest pass, which is longer than the postcopy that follows.

**Fix.** The forecast lists its passes, and the dry run gives them to a `PostcopyCap`, the class that judges a real move. If that holds the pause up and the guest cannot be slowed, the forecast plays on for up to 100 passes. So it also no longer refuses a move that further passes would bring under its cap.

**Cost.** Up to two more forecasts, for a capped move that cannot be slowed. The time under a throttle is still an estimate.

**Tests.** `test_a_dry_run_names_a_deadline_that_ends_the_first_pass` in [test_answers_about_caps_and_turns.py](../../../tests/reporting/test_answers_about_caps_and_turns.py), and [the suite `DryRunWithACap`](../../../src/agent/dry_run/capped_course_test.cc), which needs no clock.
