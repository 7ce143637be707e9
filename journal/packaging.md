# Running under systemd, without root

## What to keep over a restart
The plan was to put descriptors in systemd's store, with `FDPOLL=0` for the userfaultfd. But the VMM
holds the memory, the userfaultfd and the ledger already, also where there is no systemd.

| option | why, or why not |
| --- | --- |
| Also store what the VMM holds | A second way to recover, and a stored memfd would pin a dead VM's huge pages |
| Store the lanes | Their TLS state dies with the process |
| Socket units | Addresses, marks and users would be configured in two places |
| **Store the four listening sockets** | Callers queue instead of being refused, and nobody can take the ports |

Each is stored under a hash of its settings, so a changed address simply finds nothing.

## Who starts an arriving VM
The launcher runs as the agent's user and in its sandbox, which has no `/dev/kvm`, and a restart of the
unit would kill the VM. `KillMode=process` mends only the last. `sudo` needs `NoNewPrivileges` off.
So a polkit rule lets the agent start `pageferry-incoming@NAME` and nothing else. That unit can only
wait for a VM, so a broken agent cannot boot a second copy. The price is that the launcher's variables
do not reach the VMM, `PAGEFERRY_SOURCE` among them.

On the first clean root the launcher failed: apt had installed D-Bus and not started it. The agent's
unit now wants it.

## The watchdog
A ping from the main thread proves only that the main thread runs. Before each, it now takes every
migration's lock and checks that the threads for faults, peers and VMMs have woken since it last rang
them. Chore threads are left out: they wait for the disk, a process in that wait cannot be killed,
and the restart would turn a slow disk into frozen guests. A VMM that holds its own address space's
lock for 10 s can get the agent restarted. That costs the others time, and no more.

## Certificates
gRPC can watch certificate files by itself, but it would not check them as a peer would, and could not
say no to `systemctl reload`. So there is SIGHUP. Lanes that are up are left alone, since cutting them
stalls vCPUs for nothing. The planner restarts its two servers and keeps its term: its key also seals
the hosts' copies of the intent, and a host's first report is where a stale seal is noticed.

## Upgrades
The ledger had a version, and an agent refused any other. But a VMM keeps its last ledger for life, so
the first change of version would have shut out every VM that had ever moved. One word, at a place that
no version may change, now says that the ledger is spent. For those that are not, the package's
`preinst` refuses the upgrade. Converting ledgers can wait until there are two versions.

## Not tried
`LimitRTPRIO=5` would be less than `CAP_SYS_NICE`. The machine at hand could not raise that limit, so
the unit has what was tested. The containers of `./dev package --try` have no udev, no KVM, and no say
over sysctls or device cgroups.
