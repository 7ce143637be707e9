# Running under systemd, without root

**Problem.** The agent has to run as a sandboxed service without root. Yet it must be restarted and upgraded in the
middle of a migration, and start the VMMs of arriving VMs.

**Options.** systemd can hold our descriptors over a restart, or only some. VMMs can be started as the agent's children,
through `sudo`, or as units of their own.

**Choice.** systemd holds only the listening sockets. A polkit rule lets the agent start one kind of unit, which can
only wait for a VM.

## What to keep over a restart
The plan was to put descriptors in systemd's store, with `FDPOLL=0` for the userfaultfd. But the VMM holds the memory,
the userfaultfd and [the ledger](ledger.md) already, also where there is no systemd.

| option | why, or why not |
| --- | --- |
| Also store what the VMM holds | A second way to recover, and a stored memfd would pin a dead VM's huge pages |
| Store the connections to peers | Their TLS state dies with the process |
| Socket units | Addresses, marks and users would be configured in two places |
| **Store the four listening sockets** | Callers queue instead of being refused, and nobody can take the ports |

Each is stored under a hash of its settings, so a changed address simply finds nothing.

## Who starts an arriving VM
The *launcher* is the command that starts a VMM for it. It runs as the agent's user and in its sandbox, which has no
`/dev/kvm`, and a restart of the unit would kill the VM. `KillMode=process` mends only the last. `sudo` needs
`NoNewPrivileges` off. So a polkit rule lets the agent start `pageferry-incoming@NAME` and nothing else. That unit can
only wait for a VM, so a broken agent cannot boot a second copy. The price is that the launcher's variables do not reach
the VMM, `PAGEFERRY_SOURCE` among them.

On the first clean system the launcher failed: apt had installed D-Bus and not started it. The agent's unit now has
`Wants=` for it.

## The watchdog
A ping to systemd from the main thread proves only that the main thread runs. So before each ping, it takes every
migration's lock, and checks that the threads for faults, peers and VMMs have woken since it last signalled them. The
migrations' task threads are left out: they wait for the disk, a process in that wait cannot be killed, and the restart
would turn a slow disk into frozen guests. A VMM that holds its own address space's lock for 10 s can get the agent
restarted. That costs the other VMs time, and no more.

## Certificates
gRPC can watch certificate files by itself, but it would not check them as a peer would, and could not make
`systemctl reload` fail for a bad one. So they are reloaded on SIGHUP. Connections that are up are left alone, since
cutting them stalls vCPUs for nothing. The fleet's planner restarts its two servers and stays leader. Its key also
authenticates [the hosts' copies of its state](fleet-state-and-fencing.md), and a copy that was made with the old key is
noticed in a host's first report after it connects again.

## Upgrades
The ledger had a version, and an agent refused any other. But a VMM keeps its last ledger for life, so the first change
of version would have shut out every VM that had ever moved. One word, at a place that no version may change, now says
that nothing depends on the ledger any more. While a ledger is still needed, the package's `preinst` refuses the
upgrade. Converting ledgers can wait until there are two versions.

## Not tried
`LimitRTPRIO=5` would be a smaller privilege than `CAP_SYS_NICE`. The machine at hand could not raise that limit, so the
unit has what was tested. The containers of `./dev package --try` have no udev, no KVM, and no say over sysctls or
device cgroups.
