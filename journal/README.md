# The journal

Why pageferry is built as it is, with the figures and the wrong turns. A page tells what was known when
it was written. [The documents](../README.md#read-on) say what holds now.

## The link
- [preemption](preemption.md): two channels with bounded bulk, against one channel sent flat out.
- [bounding-bulk](bounding-bulk.md): bulk is paced, corrected by the receiver, and held to a window.
- [pacing-in-noise](pacing-in-noise.md): one window for the host, several sources, and late threads.
- [faults-still-due](faults-still-due.md): a destination tells its sources what faults still wait for.
- [other-workloads](other-workloads.md): 32 workloads that nothing was tuned for, and the stalls that they showed.
- [levelling](levelling.md): bulk sends whole pages, and not a part of each.
- [chunk-size](chunk-size.md): a frame carries at most 256 KiB.
- [storm-order](storm-order.md): whole pages, the one that is due first, so that none starves.
- [state-in-parts](state-in-parts.md): a large device state yields to other VMs' faults.
- [tls-streams](tls-streams.md): OpenSSL with a faster cipher, and what one core can carry.

## Memory
- [write-tracking-evidence](write-tracking-evidence.md): only a page that is proved clean is believed.
- [fingerprints](fingerprints.md): a keyed hash of each 4 KiB block, which stays at the source.
- [thin-vms](thin-vms.md): holes stay holes, and pages arrive on their NUMA nodes.
- [huge-thin-vm](huge-thin-vm.md): at 768 GiB, neither the handover nor a fault waits for news of clean small pages.
- [dirty-log](dirty-log.md): the VMM says which blocks were written, from the second pass on.
- [short-passes](short-passes.md): precopy goes on until the rest fits in the pause.
- [read-ahead-and-heat](read-ahead-and-heat.md): bulk follows faults, and when precopy stops.
- [page-lending](page-lending.md): a vCPU may run on 4 KiB while its huge page is on its way.
- [zeroing-gigantic-pages](zeroing-gigantic-pages.md): why preparing 1 GiB pages can stall another VM.
- [dry-run](dry-run.md): sample blocks, and play the real policy against them.

## The agent
- [ledger](ledger.md): the truth of a migration is in memory that the VMM holds, and not on disk.
- [recut](recut.md): a folder for each subject, a handover that stands alone, and the old names of things.
- [asking-the-source](asking-the-source.md): a destination only asks to cancel, and only an operator takes a VM over.
- [running-out](running-out.md): only an exit proves a VMM's death, and an agent that is short waits.
- [threads-and-polling](threads-and-polling.md): threads block, at real-time priority.
- [hash-pool](hash-pool.md): a pool for the host strikes off unchanged blocks, and spare lanes stay.
- [sleeping-cores](sleeping-cores.md): idle cores sleep lightly in postcopy, but do not spin.
- [slow-destination](slow-destination.md): one lane keeps its place in the queue, and the rest stand by.
- [who-may-send](who-may-send.md): named sources, ledgers that cannot be forged, and revocation.
- [control-api](control-api.md): an idle agent sleeps, and a watch polls.
- [metrics-and-reports](metrics-and-reports.md): the core only counts, and an observer does the sums.
- [packaging](packaging.md): no root, a polkit rule for the launcher, the watchdog and upgrades.

## QEMU
- [qemu-adapter](qemu-adapter.md): a preloaded library that asks QEMU's monitor, and replaces nothing.
- [qemu-settings](qemu-settings.md): QEMU is left as it was found, and refuses snapshots meanwhile. Memfds and paused VMs move.
- [qemu-dirty-log](qemu-dirty-log.md): QEMU's own log, what may spoil it, and 40 ms of blackout at 768 GiB.
- [qemu-gate](qemu-gate.md): QEMU's own hooks hold back an operator's `cont`.
- [blackout](blackout.md): each step from the pause to the resume, and why bulk goes on meanwhile.
- [qemu-comparison](qemu-comparison.md): all figures against QEMU's postcopy, and where it wins.

## The fleet
- [fleet-state-and-fencing](fleet-state-and-fencing.md): etcd holds only the intent, and orders expire.
- [fleet-proof](fleet-proof.md): locks show every VMM, a host keeps its grant, and a planner in doubt stops.
- [fleet-evidence](fleet-evidence.md): 8,000 simulated hosts, and real agents under faults.

## Evidence
- [audit](audit.md): what those who had not written it found, and each change to a test.
- [fault-tests](fault-tests.md): a relay stops a migration at an exact point.
- [flaky-tests](flaky-tests.md): tests that failed now and then, and the bugs behind them.
- [simulator](simulator.md): the agent's threads as coroutines on virtual time, and what they found.
- [one-driver](one-driver.md): the simulator runs the shipped loops on fibers, and foretells 768 GiB.
- [fuzzing-and-model](fuzzing-and-model.md): fuzzers, a model of the handover, and a review of TLS.
- [kernel-queue-size-and-cost](kernel-queue-size-and-cost.md): a real queue, slow links, large VMs and CPU.
- [missed-limits](missed-limits.md): what stands in the way of the limits that are missed.

## The lab
- [guest-check-and-timing](guest-check-and-timing.md): the kernel says whether a load trapped.
- [guest-log-and-late-queries](guest-log-and-late-queries.md): a mark after the write, behind a fence, and what the tests of the log found.
- [database-benchmark](database-benchmark.md): SQLite with no kernel on real vCPUs, its check, its clock and its noise.
- [link-emulator](link-emulator.md): its threads, its clock and its accuracy.
- [reserving-huge-pages](reserving-huge-pages.md): claims on a shared pool, and a janitor.
