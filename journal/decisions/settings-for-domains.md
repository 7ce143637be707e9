# A cap on postcopy, and verifying, for domains

**Problem.** A domain's move is ordered through libvirt, which has no word for `--max-postcopy` or `--verify`. Yet the second is the
stated cure for a dirty log that misses writes, and `explain` recommends the first.

**Choice.** Both are settings of the source's host: `libvirt.max_postcopy` and `libvirt.verify_one_in`. Neither was timed by itself.

## The cap
The core already holds a managed VM's pause up until the manager orders postcopy, and throttles for it if the manager allows. So the cap
needs no change there. The agent calls the order due only once the forecast fits, and allows the throttle itself from the first
forecast that does not. Nova never allows one beside postcopy, so waiting for the manager's leave would have made the cap useless there.

| if the throttle does not help | |
| --- | --- |
| Fail the move, as for other VMs | The core's cap for a domain is zero, so it would also fail a move that fits ours, and only waits for a slow Nova |
| Go on throttling | Nova gives up after 800 s for each GiB, and the guest would crawl for days |
| Let the guest run, go on with precopy, and say so | Chosen. It is what happens when the command fails, and giving up stays the manager's decision |

## Verifying
All memory is compared after the pause. Without postcopy that has to fit the manager's downtime, which for a large VM it never does, so
"verify every move" would have kept such a domain in precopy for ever. Those moves are passed over with a warning, and keep no turn from the next.
A count was chosen over a draw, so that an operator who sets it sees the very next move verified.
