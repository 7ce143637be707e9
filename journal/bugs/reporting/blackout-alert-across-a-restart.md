# `PageferryBlackoutLong` missed or misfired across a restart of the agent

**Fixed.** Cost: none.

Found by an independent tester, under a real Prometheus: 2 of 2 runs each way.

**Cause.** The rule compared the increases of two counters. If a move ended between a restart and the next scrape, only one of them was seen to reset.

**Fix.** It takes the increase of their difference, which counts the long blackouts. As with any counter, one that is back at its old value by the next scrape shows nothing.

**Test.** A case in [alerts_test.yml](../../../packaging/prometheus/alerts_test.yml).
