# Draining 8,000 simulated hosts, and 20 real agents under faults

All figures come from 12 cores that were shared with other work. They held etcd, the planners and the
simulated hosts together, and at 8,000 hosts they were saturated, with load averages of 90 to 160.

## The benchmark
`./dev bench fleet` fakes the memory transfer and the reboot, 250 times faster than life. Cells have
500 hosts, of which 25 may be out, and 2 of each rack of 20. Huge page pools are fixed per host. A
planner is killed at a quarter, the etcd leader at half, and both at three quarters. `failover_s` is
the longest time in which a cell then begins no move and is granted no reboot. Seed 315810024:

| hosts | 500 | 2,000 | 8,000, first | 8,000, second |
| --- | --- | --- | --- | --- |
| `hosts_drained` | 500 | 2,000 | **7,999** | 8,000 |
| seconds | 261 | 270 | 353 | 415 |
| `moves_per_s` | 38 | 148 | 454 | 388 |
| `moves_per_vm` | 1.000 | 1.000 | 1.002 | 1.005 |
| `failover_s` | 11.1 | 12.4 | 11.5 | **44.4** |
| `violations` | 0 | 0 | 0 | 0 |
| CPU seconds of all planners | 81 | 315 | 1,082 | 1,071 |
| largest planner, MiB | 154 | 156 | 150 | 153 |
| CPU seconds of etcd | 28 | 69 | 142 | 153 |
| writes to etcd | 1,325 | 5,641 | 20,404 | 20,179 |

Cost grows with the number of cells, and a planner's does not grow at all. No run of 8,000 hosts has
yet met every limit at once. All four came before the second fix below.

The simulated hosts refuse to move a VM that they do not run, as real ones do, so the checker's
count of owners says little here. The mover's own tests are the evidence for that.

## Two runs that failed
**The first drained 7,999 hosts.** The last had a VM of 448 GiB on 1 GiB pages, and no pool of that
size was left. Hosts with smaller VMs had overtaken it while it waited, and had taken them all.
A throwaway model of the 1 GiB pools alone tried each remedy on 200 cells:

| order of hosts | cells stuck | if a waiting host keeps its claim |
| --- | --- | --- |
| By their biggest VM | 43 | **0** |
| By their biggest VM on 1 GiB pages, which was my first guess | 93 | 0 |
| By how many such VMs they have | 170 | 0 |

So the order stayed, and a host that waits now keeps a claim on the pools that it needs.

**The second drained all, but `failover_s` was 44.4.** Cells also stood still for up to 34 s when
nothing had been killed. The cores were starved, partly by a build of mine. An agent then hung up on
any late order, and on a silence that its own stall had caused, which can only add to an overload.
It now drops the order and stays. One roll call had ended with 7 of 500 hosts heard, so a roll call
now goes on while hosts keep arriving. How much of the 44 s each cause had was not measured.

A third run, with that fix, was stopped after 12 minutes with 7,388 hosts rebooted, while builds took
about half of its cores. It was not checked, so the fix is unproven at this size.

## Real agents and guests under faults
`./dev chaos fleet` gives each of 20 hosts, 2 planners and 3 etcd members a network namespace. It
rolls through 54 running stand-in VMs while it kills and pauses agents and planners, cuts off a host,
cuts off the planner and the etcd leader with half of the hosts, brings an etcd member back with an
empty disk, and wipes all of etcd while it kills both planners. Its reboots really end every VMM.

| seed | faults | time | moves | result |
| --- | --- | --- | --- | --- |
| 1 | 17 | 167 s | 54, none failed | Each host rebooted once and empty, within the limits. Every VM ran once, with every byte right |
| 2 | 16 | 161 s | 54, none failed | The same |
| 1, after the last fix | 17 | 203 s | 54, none failed | The same |

The rollout's own count of moves was 35 to 38, since it misses those that end between planners.

This is one kernel and one clock. **No rollout has run on separate machines yet.**

An independent review checked the shortening of the drain test's timeouts (3832c27). Its assertions
were intact, but a stalled machine could have ended the held move before its destination was killed.
The test now asserts that the move is still under way.
