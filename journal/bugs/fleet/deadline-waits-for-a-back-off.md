# A deadline waits for a VM's back-off

**Fixed.** It costs one more try.

Found by an independent tester. A VM had missed `--max-postcopy` six times. `drain --deadline 1s` then began no move for 16 s, on an idle link, and exited with 13. The wait doubles up to 128 s.

**Cause.** `Cell::plan_drains` passes over a VM until `setback.retry`, also when its host is hurried.

**Fix.** A hurried drain waives the wait after a setback from before the hurry. Hurried moves that fail still back off.

**Tests.** `test_a_deadline_at_risk_does_not_wait_for_a_back_off`. It cancels five moves, which counts as missing a cap does, and does not depend on the guest's speed.
