# A rollout that nobody watches

**Problem.** The manual counted on a reboot agent that we did not ship, and a default rollout paused at the first move whose fault p99 was over 50 ms. One large database does that, and a cell has hundreds.

## The reboot agent
A FleetLock client asks when its host has a patch waiting, and outside a rollout that request starts a drain. An agent that simply kept asking would reboot the cell for ever.

| option | why not. Only the chosen one was built |
| --- | --- |
| Ask when `/run/reboot-required` exists | The patch would be installed under running VMs, at a time of apt's choice. And `rollout start` would not patch anything |
| The agent starts a unit on the planner's order | A new order and a new right for the daemon that faces the network, and hosts of other reboot agents must not obey it |
| A field in the body of `pre-reboot` | A planner of b1b81e6d would ignore it, and drain each host that asks |
| **A path of its own, `/v1/rollout/pre-reboot`** | Chosen. An old planner answers 404, so nothing happens. A cell of 500 costs its planner 100 handshakes a second, which was not measured |

It is a shell script around `ask-planner`, which reads `agent.toml` and checks the planner's name as agents do. curl would need each planner's address in its certificate, and a second list of them.

- It sends `steady-state` once in each boot. If it did so at each start, a restart in mid-patch would give the grant back, and the host would take VMs with a reboot on its way.
- An upgrade of our package does not restart it, since it may be the one that runs that upgrade.
- A patch that fails keeps the host out. So a bad mirror stops a rollout at the number of hosts that may be out, and reboots none.
- A host that an operator has drained is left alone, though `pre-reboot` would be granted to it.

## Stalls over many moves
A p99 says nothing of how many faults there were. A rollout now counts the completed moves in which one vCPU stood still for over a second in all, and pauses at 20 of the latest 100.
If one VM in twenty always does so, a limit of 10 would be reached by chance in 3% of all hundreds, and 20 in one of ten million. [turns.md](turns.md#the-planner) first had this rule.

A stored plan of b1b81e6d has no such limits and gets the defaults, beside its own `max_fault_p99_ms`. An agent of that release does not tell the stall, which is then reckoned from its faults.
`--max-fault-p99` stays. Its default is an hour and not zero, which a planner of b1b81e6d refuses. Such a planner ignores the new limits, so a new command with an old planner judges no stall at all.
