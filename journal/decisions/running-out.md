# Running out of descriptors, threads or memory

**Problem.** A source agent that was short of descriptors destroyed healthy VMs. The VMM's reply to `Pause` carries a
descriptor, so the reply came truncated, the agent closed the socket, and it then took the closed socket for the VMM's
death. It also aborted wherever it could not make an eventfd.

**Options.** Handle each call that can fail, reserve everything in advance, or make such calls wait until the shortage
is over.

**Choice.** They wait. To keep that rare, an agent that is nearly short refuses new migrations. And only a pidfd, or the
VMM's own `Detach`, now proves that a VMM has gone.

## When the socket to a VMM breaks
| option | |
| --- | --- |
| Stop the migration, and pick it up from [the ledger](ledger.md), as after a restart | It needs no new state. But a `Begin` that was lost leaves a migration that no VMM knows of |
| Keep the session, and repeat every unanswered command | Reading a dirty log is not safe to repeat, and a command that is added later may not be either |
| **Keep the session. Unanswered commands fail, except `Resume` and `End`** | Chosen. Any other failure comes before the handover, where it leaves the VM at the source |

Only the third was built. A command fails only once the VMM has connected again, since until then it may be exiting.

## A shortage
| option | |
| --- | --- |
| Return a `Result` from all that allocates or starts a thread | Every caller would need a way back, and gRPC and Abseil abort whatever we do |
| Reserve all in advance | OpenSSL, gRPC and protobuf allocate as they go, and a descriptor cannot be set aside for one thread |
| `std::set_new_handler` | It misses `malloc`, threads and descriptors |
| **The agent defines `malloc`, `pthread_create`, `eventfd` and their like, and they wait** | Chosen. It is one file, and covers libraries and code that is yet to be written. A wait is as safe as a SIGSTOP, which is well tested |

Calls whose failure was handled already, such as `accept` or `memfd_create`, still fail. Our library in the VMM cannot
replace a VMM's allocator, so it catches `bad_alloc` on its threads. It then fails the command or hangs up, and the
rules above do the rest.

Waiting alone would let new callers starve a running migration, so they are refused first. Descriptors are counted.
Threads and memory have too many limits to read, so the agent checks by allocating some and freeing them again.

The audit's load was a limit of 1,024, 48 idle VMs, 24 migrations at once and 256 connections from strangers. It had
destroyed 6, 4 and 4 VMs. In three runs like it, 5, 4 and 3 migrations now completed, the rest were refused with a
message that names the limit to raise, all 72 VMs ran on, and no agent had to wait.

## What chaos found
`./dev chaos --scarce` adds [these faults](../../lab/chaos/README.md) to a seed's usual ones. It ran on a busy machine.

| found | mended by |
| --- | --- |
| An agent aborted in Abseil, which takes the memory for gRPC's locks by `mmap` and not by `malloc`. The source's VMM had been killed, so the VM was lost. We had thought that `malloc` covered gRPC | Anonymous mappings wait too. Only chaos checks this |
| A VMM whose connection broke as it attached connected again, both connections were admitted, and two migrations ran on one ledger. The move hung. The new reconnection had made this possible | One process's connections are admitted one at a time |
| With its VMM stalled, a restarted agent showed the phase `prepare`, read from its disk, for a VM that it had loaded | It shows no phase |
| A move failed for want of a stalled VMM, which then came back, revived the move, and held its memory for 30 s | An ending that has been announced stands |
| With no descriptor for `/proc/meminfo`, a destination said that it had no memory | It gives the real error |

After those, seeds from 2000 made 1,008 moves under 4,135 faults, and kept every promise: 687 completed, 73 were
cancelled, 238 failed and stayed, and 10 were lost, each after chaos had killed a VMM. Seeds from 1000 made 1,000 moves
under 4,226 faults, and kept every promise too: 679, 72, 235 and 14.

Chaos's checker now allows five things that it did not, each only in a round that met the fault, or with the status
saying why:
- a move that fails with the shortage, the broken socket or the missing VMM as its reason
- a source's VMM that hears of no ending, since the ledger never reached it
- a host that has forgotten an ending which it had no descriptor or disk to write, once its VMM has gone and its agent
  was killed
- a status with no phase, while the agent waits for its VMM
- a cancel that is refused meanwhile

## Not closed
- The check that refuses new migrations reserves nothing. Many migrations that start at once under a tight limit on
  threads can each get some, and wait until it is raised.
- A cgroup's limit on memory kills, and does not fail a call. That is a kill like any other.
- With lending, a VMM still ends itself if [a failed mapping leaves a hole](../../docs/lending.md#limits).
- Sanitizers bring their own allocator and need descriptors themselves, so the tests that lower a limit run only without
  them.
