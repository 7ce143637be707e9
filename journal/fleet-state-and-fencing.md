# What a planner stores, and how a deposed one is stopped

A planner must keep no state, must be unable to act once deposed or paused, and must survive an etcd
that comes back old or empty. The three pull against each other, because the usual answers to the
first two trust etcd never to go back in time. The options below were weighed on paper; only the
chosen ones were built.

## What goes into etcd
| option | writes for 8,000 hosts | after a restore |
| --- | --- | --- |
| Every VM and move, each guarded by a transaction | 320,000 or more, by count | Every record may be false, and must be compared with the agents anyway |
| **Only what people want; the rest from reports** | About 20,000, measured | One record may be old |

Since the agents' reports have to win after a restore, they may as well win always. That leaves one
path to test, and every election runs it.

Reports cannot restore everything. A host that is rebooting says nothing, so after a wipe nobody
would know that it is out, and the next reboot would pass the limit. Hence the copies on the hosts.
Sending each version to all 500 would be quadratic, so five witnesses get each, and the others the
latest, in turn. An unsealed copy would have let a host's certificate give orders.
For the same reason the planner refuses to start if etcd trusts the fleet's CA.

## Can a new planner be sure of the newest intent?
Not without waiting for hosts that may be dead. A restored etcd looks like a sound one, and a host that is
cut off looks like one that is gone. These too were weighed on paper.

| option | why not |
| --- | --- |
| Confirm on most of the cell, and hear most of it before deciding | 250 copies of each version, a roster that has to be agreed on, and a cell of two stops while one reboots |
| Name the witnesses in the intent, and wait for three | An old intent names old witnesses, unless each change of them is confirmed by the last. That is Raft again, among agents that would need disks. Three dead hosts would stop a cell whose etcd is sound |
| Wait for them a minute | It is no surer, and slows each failover at which one is down |
| **Spread each change quickly, state the limit, and log a loss** | Chosen |

Looking into it showed two bugs. "At most 30 s behind" compared versions, not times, so a change made
within 30 s of the one before stayed on five hosts until the next change, for weeks perhaps. And a host's
word on its copy's version was taken from its second report on, even if the first had shown a bad seal.
After a change of the planners' key, such a copy could count as a witness's and never be replaced.

## Fencing
| option | why not |
| --- | --- |
| Check the lease, then send | A pause between the two defeats it |
| A term from etcd's revision, and agents refuse lower ones | After a restore the revision goes back, and agents would refuse the rightful planner. An agent that has not met the new planner still obeys the old |
| A wall-clock expiry in each order | It needs 8,000 clocks to agree |
| **Orders expire 2 s after the report that they answer** | Chosen. Each side reads only its own monotonic clock, and an agent stores nothing |

The price is the roll call. A lease can vanish with etcd's data while its holder still counts on it,
and nothing tells a new planner whether that has happened. So it always waits out one lease, which
doubles a failover from about 4 s to 8.

## What went wrong
- An agent aborted on exit (`ref_counted.h: prior > 0`). Its call cleaned up after itself, so the last
  channel was destroyed on one of gRPC's own threads. Hanging up now waits for the call to end.
- The benchmark's checker reported 27 violations of the limit on hosts out, in its first run. Three
  hosts had been closed again after their reboot, in the moment before `steady-state`, and so stayed
  out in the record. The planner no longer closes a host that has rebooted.
- The first demo sat at 2 of 8 hosts with a growing estimate, because its VMs had other pages than its
  hosts offered. The reason was in the status, but not in the line that a log gets. That line now
  counts the hosts that are held up, and gives no estimate while nothing moves.
