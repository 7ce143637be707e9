# `PageferryCellWithoutPlanner` was silent when all planners were down

**Fixed.** Cost: none.

Found by an independent tester, under a real Prometheus: 2 of 2 runs.

**Cause.** A dead planner has no series, and a sum of none is not 0.

**Fix.** While any planner cannot be scraped, a cell that had a series in the last week and has none now counts as 0.

**Test.** A case in [alerts_test.yml](../../../packaging/prometheus/alerts_test.yml).
