# A deadline waits for a VM's back-off

**Open.** No fix was tried, for lack of time.

Found by an independent tester. A VM had missed `--max-postcopy` six times. `drain --deadline 1s` then began no move for 16 s, on an idle link, and exited with 13. The wait doubles up to 128 s.

**Cause.** `Cell::plan_drains` passes over a VM until `setback.retry`, also when its host is hurried.

**A likely cure.** Waive the wait once, after a setback of a move that was not hurried. Hurried moves that fail must still back off.

**Test.** `test_a_deadline_at_risk_does_not_wait_for_a_back_off` is expected to fail. It cancels five moves, which counts as missing a cap does, and does not depend on the guest's speed.
