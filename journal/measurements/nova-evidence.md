# A rollout and faults on a real OpenStack

Debian 12's OpenStack Zed and Ceph, libvirt 9.0 and QEMU 7.2, in [four containers](../../lab/nova/README.md), with guests of 256 MiB under TCG. The machine had a load of 100 to 190 on 32 cores, so **no time here says anything of speed**.
The packages had the commits that added Nova, on top of 3fb28523 and the few after it.

## The rollout
The demo's steps were run one by one, with mends to the lab in between. `pageferry rollout start` itself ran once, with nobody touching it, and ended after 5 minutes: three hosts rebooted, and four moves, one for each instance.
No connection broke, all 28,993 commits were stored, no guest read a wrong byte, and the pair never shared a host.

| the client's longest gap, ms | QEMU's own, before adopting | QEMU's own, onto pageferry | pageferry, in the rollout |
| --- | --- | --- | --- |
| Redis, in a guest that outruns the link | 678 | 1,361 | 435 |
| pgbench | 383 | 501 | 605 |
| One of the pair, on an ordinary flavour | 130 | 487 | 216 |
| The other | 88 | 314 | 556 |

Two hosts had their turn at once, each with one of the pair. Nova found no host for the second for three and a half minutes: first because only one host was enabled, and then because its scheduler still counted the first on its old host.
The rollout waited, and counted no failure. That is where an operator's own mover had paused it.

A second run, as one command, came as far as the rollout's second and third hosts without a failure, and was stopped for want of time. **So the demo has yet to pass as one command.**

## Moves under faults
Runs of seeds 1 to 4 were stopped after 48, 21, 11 and 8 moves, for want of time. **They are 88 of the 100, and no run has reached its end.**

| | moves |
| --- | --- |
| Nova had the instance active where it ran, with every write and no wrong byte | 83 |
| The source's nova-compute was killed at the switchover. The instance ran on at the destination, and Nova had it active at the source | 2 |
| It was killed at the start. Nova reset the task and ran the move all the same, so it refused force-complete. The move was aborted in libvirt, once by hand, and the instance ran on at the source, in `ERROR` | 2 |
| **Failed:** a move that nothing should have stopped never began | 1 |

None ran twice or was lost. Seed 2 was stopped in another move of the third kind.

**The failure** came two moves after a killed nova-compute had aborted its move without rolling it back. Nova then refused that destination, since a port binding "already exists" there. The move in between was refused too, and passed, since the check let it stay.
The chaos now deletes such a binding, as an operator has to, and requires that move to complete as well. It also aborts a move that Nova has disowned, and has Nova hard-reboot an instance whose record has stayed behind, which must start no second copy.
Seeds 3 and 4 had these changes, but neither reached that hard reboot.
An earlier run of six moves failed in the same way, after an evacuation had left the instance's folder behind.

**Three moves stayed in precopy for about 100 s,** though Nova had accepted each force-complete. We suspected our emulator of holding a monitor command up. But in the third, `virsh domjobinfo` answered in 62 ms,
and gdb showed nova-compute's main thread in `virNetClientSendWithReply`, waiting behind the thread of `virDomainMigrateToURI3`. So the wait is inside libvirt's client, most likely for a wake-up that was lost. QEMU's own mover was not run for long enough to show it.

## Debian 13
Only OpenStack itself was tried, since there were no packages of ours. Nova 31 and Neutron 26 came up on Open vSwitch in user space. An instance booted, QEMU's own mover moved it twice, and it still answered. The guide's commands made a credential.
The newer client exits with 1 after reading commands from its input, and sends a fixed address under a wrong key, so the lab boots instances through the API.

## What the lab met in OpenStack
| symptom | cause |
| --- | --- |
| "No valid host" for one of a pair, up to two minutes after the other has moved | The scheduler's list of each host's instances is stale until its next sync. The lab turns `track_instance_changes` off |
| Every call about an instance gets 500 after Neutron's restart | Neutron 21.0.0 fails to list ports if that is its first query. The lab lists networks first |
| A moved instance is in `ERROR` | [Neutron's race](../decisions/asking-nova-for-postcopy.md#instances-in-error-neutrons-race) |
| No port can be plugged: "Read-only file system" | Given a namespace by path, systemd-nspawn mounts the machine's own /sys, and leaves /proc/sys/net read-only. It is now started inside that namespace |
