# Sound lanes were dropped as silent when an agent's cores were full

**Fixed.** Cost: a realtime agent has one more thread, which wakes 40 times a second while any lane is up. Bulk that has no free core rests for 6% of the time.

Found in [the measurements of hosts that are short of cores](../../decisions/short-of-cores.md), which have the options.

**Causes.**
- The guard against floods went by the wall clock, so a lane that only waited for a core was made an ordinary thread. Behind realtime threads it then sent no heartbeat for up to a second.
- A source's lane read until it had no input, and in a storm sent nothing meanwhile.
- Where realtime threads outnumber the cores, one's break is another's turn, so ordinary threads such as the API's got none.

**Fix.** The guard counts the thread's CPU time, less an allowance for each block that is sent for good or settled, and for each run of pages that is placed.
A lane that has had no core for one and a half heartbeats gets a turn of 500 µs at the highest precedence. A source's lane reads 32 frames at a time. Bulk threads that find no core free take a break together.

**Not taken.** The earlier cure also excused a bulk lane that kept catching up with its input. A flood of cheap frames does that too, and kept its priority. Now only work that can be done about once for a block is excused.
A flood gains its lanes' turns, 500 µs each in 75 ms, where any new connection already has 10 ms.

A VM of 2 GiB with 300 vCPUs, without precopy, over loopback. Everything shared four cores of a busy machine, and these are single runs:

| cores of the source and the destination | | lanes dropped | fault p99, ms | slowest answer of the API, ms | total, s |
| --- | --- | --- | --- | --- | --- |
| 1 and 1 | before | 7 | 226 | 461 | 2.1 |
| | after | 0 | 12 | 169 | 2.2 |
| 2 and 1 | before | 1 | 25 | 643 | 2.1 |
| | after | 0 | 16 | 117 | 3.1 |

With five VMs at once no lane was dropped either way, and the API still took up to 0.9 s to answer. That is not cured.

**Tests.** [test_short_of_cores.py](../../../tests/transfer/test_short_of_cores.py), `FloodGuardTest` and `AgingTest`.
