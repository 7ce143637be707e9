# A proxy in libvirt's monitor, which writes nothing to the other host

> **Partly replaced.** A move that falls back to QEMU's own migration now [gets a key from the agents](qemus-mover-under-a-key.md).

**Problem.** `virsh migrate` has to run on pageferry with no change to libvirt or QEMU. Either host may lack pageferry, and
both must then end up on QEMU's own migration, before anything is committed.

**Options.** The two ends can agree over the connection that libvirt makes between the QEMUs, or through the agents. The
proxy can be a process or a thread. It can give its orders through the control API, or over the VM's own socket.

**Choice.** The agents agree, and libvirt's connection stays untouched. The proxy is a thread in QEMU. Its orders go over
the VM's own socket, and each repeats all that libvirt wants.

## Agreeing
| option | why not |
| --- | --- |
| The source sends a greeting, as an early trial did | A plain QEMU takes it for a broken stream and exits, so the source cannot fall back |
| The destination sends one | libvirt turns `return-path` on, so a plain source would read it as a broken answer |
| The source's agent asks the destination's, with the question of [a dry run](dry-run.md) | Chosen. It is under mutual TLS, and "nobody listens" is an answer too. It took 14 to 26 ms of `setup_time` on a busy machine |

The destination cannot know which will come. QEMU accepts only one `migrate-incoming`, so the proxy listens on libvirt's
port itself, and gives QEMU the connection when the first byte arrives on it. Until its agent begins, the library leaves the
memory alone, so preallocated huge pages are still there for QEMU's own migration.

A late agent must not harm a migration that has gone native. So the proxy forbids the pause before it falls back, and an
agent never empties a managed VM's memory: that was written to free a failed destination early, and could have hit a VM
that had arrived by other means.

Tunnelled and parallel migrations, and any capability that we do not know, go native at once.

## Falling back is not the network's to decide
At first any failure to agree led to QEMU's own migration. An independent audit reset port 7420, and read a guest's secret off the wire.

| option | why not |
| --- | --- |
| Fall back on a refusal under TLS, and not on silence | A flood or another tenant can cause a refusal, and a host without pageferry is silent |
| List the causes that may not fall back | The next one would be missed. So the list is of those that may: the flags, and what QEMU was started with. A guest can eject a DIMM, so later changes are not on it |
| The permission as a key of the agent's configuration | A domain's QEMU needs it just when the agent is down, and would have to parse that file |
| The permission in QEMU's environment | It could be neither given nor withdrawn for a running domain |
| A file whose existence is looked at for each move | Chosen |

`--tls` counts only if `query-migrate-parameters` shows credentials just before the stream begins. The destination takes any stream, since by then the memory is on the wire.
After a move that was not allowed, the source leaves libvirt's connection open: by libvirt's source, the error of a destination that has exited replaces the source's.

## Thread or process
A process is outside QEMU's seccomp filter, and if it dies libvirt takes the domain for crashed. A thread has one trap of
its own: QEMU may exit before its last `SHUTDOWN` event has been passed on, so an exit handler waits for that.

## Orders
The control API would let one domain's QEMU move every VM of the host, since they all run as one user. On the VM's own
socket the agent knows whose order it is, and QEMU needs no gRPC.

The orders are a state and not a series of commands. The proxy repeats them every 50 ms, and the agent answers with where
the migration stands. So a restarted agent needs nothing replayed, and a lost message costs 50 ms. A change of phase is
pushed at once, since the offer and the claim lie within the downtime.

A VM's name is not enough to pair the two QEMUs: a hostile one could attach under another domain's name, and fill the QEMU
that waits for it. Both also show a ticket, which is a hash of the domain's UUID.

## What libvirt sees
`pre-switchover`, `migrate-continue` and `device` are real, from the migration that carries the device state. So disk
mirrors are finished and leases released as they are natively. All other statuses are made up.

- "Remaining" was at first what the present pass had yet to look at, which swung between nothing and all of memory: 204 MB
  for a guest with 43 MB dirty. Nova judges by it whether to start postcopy, so it is now what the latest pass found dirty.
- QEMU 7.2 refuses `postcopy-ram` at the destination unless it is privileged. The proxy keeps that capability back until
  QEMU's own migration needs it, so `--postcopy` works for an ordinary user where it natively does not.
- `domjobabort --postcopy` gets an error. pageferry's postcopy recovers from a cut by itself, and has no paused state.
- `--dname` leads to QEMU's own migration, since the agents know a VM by one name.

## A stream that answered itself
After a native migration had failed, the next move failed once in the destination's load. QEMU 7.2 had kept its return path,
and so began our stream of device state with a ping. The destination wrote its answer into the file that it was reading.
Stale dirty bitmaps and multifd were both suspected first; a dump of the two streams showed the 14 extra bytes. The file is now sealed.
