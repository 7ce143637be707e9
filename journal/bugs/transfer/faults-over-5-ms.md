# With many vCPUs, the p99 of faults is over 5 ms

**Partly fixed.** [The faster data path](../../measurements/data-path-against-the-release.md) brought it to 7 to 11 ms. Every fault still takes turns at the source's lock.

Found by the benchmarks, and measured by the audit on 32 quiet cores, at 95c73a8: 79 to 111 ms at 768 GiB with 300 vCPUs, while the link was half busy, and 7.5 to 9.5 ms in database-2m.

**Causes.** `explain` gave the slow faults of the first to being sent again, to a core at the destination, and to the source's lock. Its 300 vCPUs shared 32 cores with both agents.
[Copies are now bounded](slow-link-is-sent-everything-again.md), but that [changed nothing here](../../measurements/cost-of-the-cures.md#the-missed-promises): 102 to 106 ms on 8ef37a1, and 6.4 to 10.2 in database-2m.

For 300 whole pages of 2 MiB at once no fix is possible: the wire alone needs 202 ms.

**Test.** `test_a_databases_faults_are_served_within_5_ms` is expected to fail. Its small thin-storm once had 52 to 184 ms, and now passes on an idle Xeon. So it also plays a small crowd, which had 25 ms there and 78 under load.
