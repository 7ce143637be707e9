# What a planner stores, and how a deposed one is stopped

> **Partly replaced.** We first accepted that a confirmed change to the intent could be lost. A planner in doubt now
> stops: see [fleet-proof](fleet-proof.md#the-intent).

**Problem.** A *planner* drains the hosts of one cell of the fleet, and etcd elects it. It must keep no state of its
own, must be unable to act once deposed or paused, and must survive an etcd that comes back old or empty. The three pull
against each other, because the usual answers to the first two trust etcd never to go back in time.

**Options.** Store every VM and move in etcd, or only what operators have asked for. Fence an old planner by checking
its lease, by a term number, or by orders that expire.

**Choice.** etcd holds only what operators want (the *intent*: cordons, drains, reboot grants and the rollout), and
hosts keep copies of it. All else comes from the agents' reports. Orders expire. The options were weighed on paper, and
only the chosen ones were built.

## What goes into etcd
| option | writes for 8,000 hosts | after a restore |
| --- | --- | --- |
| Every VM and move, each guarded by a transaction | 320,000 or more, by count | Every record may be false, and must be compared with the agents anyway |
| **Only what people want; the rest from reports** | About 20,000, measured | One record may be old |

Since the agents' reports have to win after a restore, they may as well win always. That leaves one path to test, and
every election runs it.

Reports cannot restore everything. A host that is rebooting says nothing, so after etcd is wiped nobody would know that
it is out of service, and the next reboot would pass the limit on such hosts. That is why hosts keep copies. Sending
each version to all 500 would be quadratic, so five of them, the *witnesses*, get each version, and the others get the
latest, in turn. The planner authenticates (*seals*) each copy, or a host could give orders by forging one. For the same
reason the planner refuses to start if etcd trusts the fleet's CA.

## Can a new planner be sure of the newest intent?
Not without waiting for hosts that may be dead. A restored etcd looks like a sound one, and a host that is cut off looks
like one that is gone. These too were weighed on paper.

| option | why not |
| --- | --- |
| Confirm on most of the cell, and hear most of it before deciding | 250 copies of each version, a roster that has to be agreed on, and a cell of two stops while one reboots |
| Name the witnesses in the intent, and wait for three | An old intent names old witnesses, unless each change of witnesses is confirmed by the former ones. That is Raft again, among agents that would need disks. Three dead hosts would stop a cell whose etcd is sound |
| Wait a minute for the witnesses | It is no surer, and slows each failover at which one is down |
| **Spread each change quickly, state the limit, and log a loss** | Chosen |

Looking into it showed two bugs. The rule that a host's copy is "at most 30 s behind" compared versions, not times. So a
change made within 30 s of the one before stayed on five hosts until the next change, for weeks perhaps. And from a
host's second report on, the planner believed which version it said it had, even if the first report had shown a bad
seal. After a change of the planners' key, such a copy could count as a witness's and never be replaced.

## Fencing
| option | why not |
| --- | --- |
| Check the lease, then send | A pause between the two defeats it |
| A term from etcd's revision, and agents refuse lower ones | After a restore the revision goes back, and agents would refuse the rightful planner. An agent that has not met the new planner still obeys the old |
| A wall-clock expiry in each order | It needs 8,000 clocks to agree |
| **Orders expire 2 s after the report that they answer** | Chosen. Each side reads only its own monotonic clock, and an agent stores nothing |

The price is a wait at each election, the *roll call*, in which a new planner only listens to the hosts. A lease can
vanish with etcd's data while its holder still counts on it, and nothing tells a new planner whether that has happened.
So it always waits out one lease, which doubles a failover from about 4 s to 8.

## What went wrong
- An agent aborted on exit (`ref_counted.h: prior > 0`). Its call to the planner cleaned up after itself, so the last
  channel was destroyed on one of gRPC's own threads. Hanging up now waits for the call to end.
- The benchmark's checker reported 27 violations of the limit on hosts that are out of service, in its first run. Three
  hosts had been told to refuse VMs again after their reboot, in the moment before they gave the reboot lock back
  (`steady-state`), and so stayed out in the record. The planner no longer does that to a host that has rebooted.
- The first demo sat at 2 of 8 hosts with a growing estimate of the time left, because its VMs had another page size
  than its hosts offered. The reason was in the status, but not in the one-line progress that is printed to a log. That
  line now counts the hosts that are held up, and gives no estimate while nothing moves.
