# The control API: idle cost, and watching through a restart

**Problem.** An agent runs on every host, so its gRPC server should cost nothing while idle. And a command that watches
a migration must carry on while the agent is stopped or restarted.

**Options.** gRPC's own health service, or one of ours. For watching, a streaming call or polling.

**Choice.** Our own health service, which wakes far less often. The CLI polls.

## An idle agent should not run
This is the API server alone, in front of a fake agent, idle for 10 s on a busy 32-core machine. The figures are sums
over `/proc/PID/task/*/schedstat`, one run each.

| health service | threads | wake-ups | CPU |
| --- | --- | --- | --- |
| gRPC 1.51's own | 56 | 318 | 6.5 ms |
| ours, synchronous | 41 | 43 | 2.9 ms |

I had assumed that a synchronous server has only synchronous services. But the stock health service uses the callback
API, which started 16 polling threads, and they made 292 of the 318 wake-ups. Ours answers `Check` in ten lines and
leaves `Watch` out. gRPC's timers remain, so the cost is not zero, and 32 of the 41 threads are its event engine's,
asleep.

With our health service, the server was ready 21 ms after the start. Just printing the version took 19 ms in the other
build, so most of it is spent before `main`, presumably in loading shared libraries. A guest that is stalled by a
restart waits for that too. Linking statically was not tried.

## The CLI polls

`WatchMigration` streams, but a stream from an agent under SIGSTOP only falls silent, and a blocking read would need a
second thread for Ctrl-C. The CLI instead calls `GetMigration` every 100 ms with a deadline of 1 s, so a stopped, a dead
and a restarted agent are all handled by the same code. Streaming was not built for comparison.

I expected a departing agent always to show as `UNAVAILABLE`. The restart test caught a call that crossed the shutdown
and came back `CANCELLED`, which ended the watch. The client now reads that, and `UNKNOWN`, as a hang-up, and the server
uses neither for errors of its own. The unchanged test then passed 200 times in 200, eight at a time.
