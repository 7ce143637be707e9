# Draining 8,000 simulated hosts, and 20 real agents under faults

**Problem.** The fleet's planners have to drain and reboot 8,000 hosts without losing a VM, while planners, etcd and
hosts fail. We have no such fleet to try it on.

**Method.** Real planners and etcd with simulated hosts, for scale. Real agents and guests on 20 hosts under faults, for
correctness, on one machine and on separate ones.

**Result.** All 8,000 hosts were drained, with one move for each VM and, on idle cores, a failover of at most 11.2 s.
Three runs failed on the way, and each led to a fix.

## The benchmark
`./dev bench fleet` fakes the memory transfer and the reboot, 250 times faster than life. A *cell*, which one planner
runs, has 500 hosts, of which 25 may be out of service, and 2 of each rack of 20. Huge page pools are fixed per host. A
planner is killed at a quarter of the way, the etcd leader at half, and both at three quarters. `failover_s` is the
longest time in which a cell then begins no move and is granted no reboot.

These ran on 32 otherwise idle EPYC cores, at 2f7e8b2, which is before the [audit's](audit.md#the-audit-of-the-fleet)
fixes. Each ran once, and the two small ones side by side.

| hosts | 500 | 2,000 | 8,000 | 8,000 |
| --- | --- | --- | --- | --- |
| seed | 315810024 | 315810024 | 315810024 | 2371164594 |
| `hosts_drained` | 500 | 2,000 | 8,000 | 8,000 |
| seconds | 234 | 233 | 238 | 226 |
| `moves_per_s` | 43 | 172 | 674 | 708 |
| `moves_per_vm` | 1.000 | 1.000 | 1.000 | 1.000 |
| `failover_s` | 10.5 | 10.3 | 11.2 | 10.3 |
| `violations` | 0 | 0 | 0 | 0 |
| CPU seconds of all planners | 89 | 330 | 1,401 | 1,319 |
| largest planner, MiB | 153 | 153 | 152 | 152 |
| CPU seconds of etcd | 28 | 65 | 191 | 181 |
| largest etcd member, MiB | 88 | 188 | 622 | 590 |
| writes to etcd | 1,390 | 5,597 | 21,709 | 20,947 |

A host costs about 0.17 CPU seconds of planner and 2.7 writes at every size, and a planner does not grow.

After the audit's fixes it first ran with 2,000 hosts on 16 shared cores at load averages of 160 to 195. All were
drained, with 1.001 moves for each VM, no violation and 5,869 writes, but **`failover_s` was 22.6**. A lack of CPU is
our guess, as in the second run below. A later run with those fixes had 8,000 hosts (seed 3544247837). All were drained,
at 706 moves a second, with 1.0 moves for each VM and no violation, and `failover_s` was 10.6.

The earlier runs had 12 cores that were shared with other work, and at 8,000 hosts load averages of 90 to 160. Seed
315810024:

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

All four came before the second fix below.

The simulated hosts refuse to move a VM that they do not run, as real ones do, so the checker's count of owners says
little here. The tests of real migrations are the evidence for that.

## Two runs that failed
**The first drained 7,999 hosts.** The last had a VM of 448 GiB on 1 GiB pages, and no pool of that size was left. Hosts
with smaller VMs had overtaken it while it waited, and had taken them all. A throwaway model of the 1 GiB pools alone
tried each remedy on 200 cells:

| order of hosts | cells stuck | cells stuck if a waiting host reserves its pools |
| --- | --- | --- |
| By their biggest VM | 43 | **0** |
| By their biggest VM on 1 GiB pages, which was my first guess | 93 | 0 |
| By how many such VMs they have | 170 | 0 |

So the order stayed, and a host that waits now reserves the pools that it needs.

**The second drained all, but `failover_s` was 44.4.** Cells also stood still for up to 34 s when nothing had been
killed. The cores were starved, partly by a build of mine. At that time an agent dropped its connection to the planner
on any late order, and on a silence that its own stall had caused, which can only add to an overload. It now drops the
order and stays connected. Also, a new planner first listens for the hosts' reports, and once that had ended with 7 of
500 hosts heard. It now goes on listening while hosts keep arriving. How much of the 44 s each cause had was not
measured.

A third run, with that fix, was stopped after 12 minutes with 7,388 hosts rebooted, while builds took about half of its
cores. It was not checked. The runs on idle cores have both fixes, but they do not show how the second does under such
an overload.

## Real agents and guests under faults
`./dev chaos fleet` gives each of 20 hosts, 2 planners and 3 etcd members a network namespace. It drains and reboots
them in turn, with 54 running stand-in VMs, while it kills and pauses agents and planners, cuts off a host, cuts off the
planner and the etcd leader with half of the hosts, brings an etcd member back with an empty disk, and wipes all of etcd
while it kills both planners. Its reboots really end every VMM.

| seed | faults | time | moves | result |
| --- | --- | --- | --- | --- |
| 1 | 17 | 167 s | 54, none failed | Each host rebooted once and empty, within the limits. Every VM ran once, with every byte right |
| 2 | 16 | 161 s | 54, none failed | The same |
| 1, after the last fix | 17 | 203 s | 54, none failed | The same |

The rollout's own count of moves was 35 to 38, since it then missed those that ended between planners. After the audit,
seed 1 passed again, and the count was exact: 54, and 1 failed.

An independent review checked the shortening of the drain test's timeouts (3832c27). Its assertions were intact, but a
stalled machine could have ended the held move before its destination was killed. The test now asserts that the move is
still under way.

## On separate machines
There were 26 virtual machines on AMD EPYC, with Linux 6.18 or 7.3, joined by tunnels: 20 hosts of 2 cores in 5 racks, 3
etcd members, 2 planners and an operator. Each host ran `fleet.station`. Two began empty, and the others had VMs of 256,
128 and 64 MiB that each wrote about 4,000 pages a second, on links of 0.2 Gbit. So every move ended in postcopy. Three
hosts could be out, and one of each rack. The operator paused, aborted, drained and cordoned meanwhile. A reboot ends
the agent and every VMM, but not the kernel.

Each run had the same schedule of 535 s: six partitions of 10 to 20 s (one was one way, and four took a planner and an
etcd member along), three frozen racks, all of etcd frozen, the active planner stopped twice and killed twice, both
killed twice, each etcd member back once with an empty disk, and kills of every agent that was then in precopy or
postcopy.

| run | agents killed | moves | answers to requests for a reboot (FleetLock) | commands | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 16 | 54, and 3 failed in a partition | 40,366 | 125 | **Failed**: a command that was meant to use a host's certificate, and be refused, drained a host. The other 14 checks held |
| 2, with that mended | 16 | 54, and 1 failed | 39,613 | 125 | All 15 held |
| 3, after the last fix | 17 | 55 | 38,839 | 125 | All 15 held |

So each host rebooted once and empty, within the limits, and every VM ran once, with every byte right. The planner was
not at fault in the first: the CLI had [ignored `--fleet`](audit.md#the-audit-of-the-fleet). The clocks agree only
within tens of milliseconds, so two owners for less than 0.1 s would not show in the record. On one machine the guests
themselves check that, exactly.

## Why the writes quadrupled
The benchmark later made [88,415 writes](where-the-time-goes.md) to etcd for 8,000 hosts, against 21,709 above. A planner was patched to log which fields of the intent each write changed.
It rolled through 200 hosts and 4,288 moves, with seed 315810024, on a machine with a load of 200 to 450.

| writes that changed | count | for each host |
| --- | --- | --- |
| no claim | 517 | 2.6, as before |
| a claim, which was added, given the ids of its move and VMMs, or dropped | 2,565 | 12.8 |
| of those, only a claim's ids | 435 | 2.2 |

So the cause is 136d7717, which stores a claim before each move, and which b1b81e6d already has. A move changes its claim about three times, and the planner folds whatever has piled up into one write, of 23 KB at the median.
At life's speed little piles up. The whole fleet's 160,000 moves in 16 hours would then make about 8 writes a second, by arithmetic. Claims are how a lost VM is noticed, so nothing was changed.
