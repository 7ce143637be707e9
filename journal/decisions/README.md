# Decisions

Each page has the problem, every option with its figures, the choice, and the wrong guesses.

## Sharing the link between faults and background transfer
- [preemption](preemption.md): two channels with a bound on queued bulk, against one channel sent flat out.
- [against-postcopy-preempt](against-postcopy-preempt.md): how this differs from QEMU's own second channel, with figures.
- [grants](grants.md): a destination grants shares of its link, and one measure tells a slow link from a contended one.
- [unread-bulk](unread-bulk.md): a bound on what a lane has yet to read, and faults that overtake it.
- [chunk-size](chunk-size.md): a frame carries at most 256 KiB. *Partly replaced.*
- [state-in-parts](state-in-parts.md): a large device state is split, so other VMs' faults can pass. *Partly replaced.*
- [tcp-settings](tcp-settings.md): BBR, probes for lost tails and a warm-up, and moves between separate machines.
- [default-rate](default-rate.md): `link.rate` comes from the interfaces that the agent listens on.
- [tls-streams](tls-streams.md): OpenSSL with a faster cipher, and how much one core can carry. *Replaced.*
- [own-tls-records](own-tls-records.md): sealing records without OpenSSL, the size of sends, and streaming stores.
- [batches-by-time](batches-by-time.md): 1 MiB at 100 Gbit, 256 patches, and what a wrong guess costs. *Partly replaced.*
- [turns](turns.md): VMs that share a link go one heavy writer at a time.
- [write-gate](write-gate.md): the bound on bulk is kept at each write, and when precopy may lead by more.
- [vaes-without-avx512](vaes-without-avx512.md): calling ipsec-mb's VAES routines by name, since its own choice needs GFNI.
- [cycles-at-a-hundred-gbit](cycles-at-a-hundred-gbit.md): where the data path's CPU time goes, and what did not pay.
- [long-frames-in-precopy](long-frames-in-precopy.md): frames are small only where a fault can follow, which saves a quarter of the CPU time.
- [keeping-the-link-supplied](keeping-the-link-supplied.md): two rules had capped precopy at three lanes, which slow cores need more than.
- [slow-cores-at-a-hundred-gbit](slow-cores-at-a-hundred-gbit.md): why a page of 1 GiB, and heavy writers, do not fill 100 Gbit, and what was tried.

## Finding what has changed
- [write-tracking-evidence](write-tracking-evidence.md): only a page that is proved clean is believed. *Partly replaced.*
- [fingerprints](fingerprints.md): a keyed hash of each 4 KiB block finds the changes inside a huge page.
- [deltas](deltas.md): a block that has changed in part travels as a patch. Tags are kept at the source as far as memory allows. *Partly replaced.*
- [one-read](one-read.md): copy, fingerprint and tags in one loop, and zeros that are only read.
- [hash-pool](hash-pool.md): one pool of threads hashes for the whole host.
- [clean-blocks](clean-blocks.md): when a block may be called clean, and when a failed log starts again.
- [dirty-log](dirty-log.md): the VMM's log of written blocks, and what collecting it costs the guest. *Partly replaced.*
- [audit](audit.md): after each move the source reads what tracking had vouched for, so that a missed write is reported.
- [when-the-log-starts](when-the-log-starts.md): at once, where comparing all memory would be much of the move. *Replaced.*
- [thin-vms](thin-vms.md): untouched memory stays unallocated, and pages arrive on their NUMA nodes.
- [huge-thin-vm](huge-thin-vm.md): keeping the size of a 768 GiB VM out of its downtime and its faults. *Partly replaced.*
- [ranges](ranges.md): clean memory is told, settled and opened in ranges, so the pause follows what is dirty.
- [log-from-the-start](log-from-the-start.md): an early order of postcopy hashes only what is left.

## Precopy, and when to switch over
- [precopy-order](precopy-order.md): sampling where the guest writes, following a writer for one lap, and waiting for another VM's postcopy.
- [coldest-first](coldest-first.md): counts of writes, and why precopy sends the coldest blocks first.
- [read-ahead-and-heat](read-ahead-and-heat.md): reading ahead of faults, and leaving rewritten memory for postcopy. *Partly replaced.*
- [short-passes](short-passes.md): precopy goes on until the rest can be sent while the VM is paused. *Partly replaced.*
- [needless-storm](needless-storm.md): precopy watches its writers closely however large the VM is.
- [what-is-left](what-is-left.md): levelling what pages lack in a lap, waiting for a manager's order, and comparing ahead of faults.
- [one-rule](one-rule.md): precopy goes on while its passes shrink by a quarter in each trial.
- [postcopy-cap](postcopy-cap.md): an operator caps postcopy, and the heaviest writers are slowed until it fits.
- [dry-run](dry-run.md): predicting a move from a sample of blocks.
- [short-passes-at-full-size](short-passes-at-full-size.md): one frame for scattered bulk, and an index of the dirty log.
- [the-pause-at-768-gib](the-pause-at-768-gib.md): fewer turns at the lock for the last scan, and previews of the log that let written blocks leave while it is collected.
- [zeroing-beside-the-pass](zeroing-beside-the-pass.md): huge pages are reserved first, and zeroed beside the first pass.

## Serving faults in postcopy
- [storm-order](storm-order.md): when hundreds of vCPUs fault at once, whole pages go in order of a deadline.
- [fault-storms](fault-storms.md): a fault path that does not collapse under hundreds of vCPUs.
- [stripes-and-rollback](stripes-and-rollback.md): after a rollback the library relays the faults that the older agent cannot hear.
- [storm-locks](storm-locks.md): what a storm costs at the locks of both hosts, and what still misses. *Replaced.*
- [levelling](levelling.md): why bulk sends whole pages, and not a part of each first.
- [page-lending](page-lending.md): a vCPU may run on a few KiB while its huge page is on the way. It helps a storm, and hurts a database. *Partly replaced.*
- [threads-and-polling](threads-and-polling.md): threads block, at real-time priority. *Partly replaced.*
- [priorities](priorities.md): faults take the cores of bulk, and why no lock inherits priority.
- [short-of-cores](short-of-cores.md): hosts that are short of cores are taken for neither a slow link nor a flood. Receipts gained nothing.
- [staffing](staffing.md): waking only as many lanes as the link needs saved no CPU time, and was left out.
- [sleeping-cores](sleeping-cores.md): idle cores sleep lightly in postcopy, but do not spin.
- [zeroing-gigantic-pages](zeroing-gigantic-pages.md): how allocating 1 GiB pages stalled other VMs.
- [direct-path](direct-path.md): why faults keep one path through the source's core, with shorter turns and an even spread over the lanes.
- [the-destination-in-a-storm](the-destination-in-a-storm.md): one thread for traps and requests, four turns at the lock for a frame, and who repeats a request.
- [the-last-storms](the-last-storms.md): bulk rests in a burst of small pages, cheaper scattered blocks, and why crowd still misses.
- [late-release](late-release.md): why the slowest fault of a crowd had doubled, and when stripes stop trapping.
- [faults-wait-for-nobody-else](faults-wait-for-nobody-else.md): one lane of each channel for a move in line, zeroing that yields, and a deputy for the thread that reads traps.

## Surviving failures
- [fence](fence.md): a mark on shared storage keeps a paused copy from running once the VM has run elsewhere. *Partly replaced.*
- [fence-in-rbd](fence-in-rbd.md): the mark and a leased lock live in an RBD image's header.
- [rbd-clients](rbd-clients.md): where the fence lists RBD's former writers, and how a lost watch comes back.
- [fence-entries](fence-entries.md): the fence names a copy before its guest runs, so that a stopped guest is fenced too.
- [one-boot-guard](one-boot-guard.md): library and agent refuse a boot by one rule, until the VM's move has ended. *Partly replaced.*
- [one-record-of-a-departure](one-record-of-a-departure.md): a host boots a VM that it has sent away only on a fact or an operator's word. *Partly replaced.*
- [pure-ownership](pure-ownership.md): who may run a VM is decided by pure functions on evidence, which the simulator runs.
- [ledger](ledger.md): a migration's state is in shared memory that the VMM holds, and not on disk.
- [asking-the-source](asking-the-source.md): a destination can only ask to cancel, and only an operator takes a VM over.
- [running-out](running-out.md): an agent that lacks descriptors, threads or memory waits, and loses no VM.
- [slow-destination](slow-destination.md): reconnecting to a destination that is short of CPU, without swamping it.
- [boot-guard](boot-guard.md): one home and one pure rule for the boot guard, and a fuzzer for the parser of qcow2.

## The agent as a service
- [who-stands-for-a-vm](who-stands-for-a-vm.md): a VMM may use a name only if the host vouches for its process.
- [who-may-send](who-may-send.md): named sources, routes that a VMM cannot forge, and revoked certificates.
- [control-api](control-api.md): what an idle gRPC server costs, and why the CLI polls.
- [explaining-waits](explaining-waits.md): a ring of events, and how a slow fault and an idle link are split among causes.
- [metrics-and-reports](metrics-and-reports.md): measuring faults without slowing them.
- [debrief](debrief.md): how each host comes to have the other's half of an explanation.
- [packaging](packaging.md): systemd without root, launching VMMs, the watchdog and upgrades.
- [one-release-back](one-release-back.md): today's programs work with the last release, and are tested against its real ones. *Partly replaced.*
- [held-back-work](held-back-work.md): features and speed work wait until the known bugs are fixed, and where they lie. *Over.*
- [porting-the-data-path](porting-the-data-path.md): how the speed work came back, and what merged cleanly and was wrong.
- [cutting-transfer](cutting-transfer.md): precopy, the block table, one queue of pieces and the deltas each get a home.
- [recut](recut.md): how the code was reorganised, with a table of old names and new.
- [giving-memory-back](giving-memory-back.md): a fixed threshold for mmap, and a trim when idle.

## QEMU
- [move-keys](move-keys.md): the agents agree on a key for each move, with which QEMU encrypts copied disks.
- [qemu-adapter](qemu-adapter.md): a preloaded library moves an unmodified QEMU. *Partly replaced.*
- [qemu-dirty-log](qemu-dirty-log.md): reading QEMU's dirty log, and noticing when something has spoilt it. *Partly replaced.*
- [qemu-gate](qemu-gate.md): a stray `cont` or reset cannot run a VM that belongs to the other host.
- [stop-before-the-save](stop-before-the-save.md): the adapter stops the guest before QEMU's migration begins.
- [comparing-disks](comparing-disks.md): how two hosts tell that they have the same disk.
- [last-writes-identify-a-disk](last-writes-identify-a-disk.md): how the source learns of a disk's last writes without reading it.
- [qemu-settings](qemu-settings.md): QEMU is left as it was found. Paused VMs and memory in a memfd can move.
- [huge-tmpfs](huge-tmpfs.md): a VM gets its transparent huge pages back once it has arrived.
- [blackout-steps](blackout-steps.md): how the blackout is split into the steps that it waited for, and how passes keep their reasons.
- [newer-qemus](newer-qemus.md): what QEMU 11 has changed, and which versions get the dirty log.
- [facts-from-qemu](facts-from-qemu.md): QEMU tells its agent whether the guest runs, what blocks a move, and of every attempt.
- [postcopy-by-the-managers-order](postcopy-by-the-managers-order.md): when precopy has done what it can, the agent has the manager order postcopy.
- [libvirt-proxy](libvirt-proxy.md): a thread in the path of libvirt's monitor, and how two hosts agree to use pageferry or not. *Partly replaced.*
- [adopting-a-host](adopting-a-host.md): pageferry takes QEMU's own path, in steps that each leave a working QEMU.
- [libvirt-library](libvirt-library.md): libvirt's own library keeps no deadlines, so the agent speaks its protocol.
- [libvirt-handover](libvirt-handover.md): the source stays whole until libvirt says `cont` at the destination, or ends the source's QEMU.
- [vcpu-rounds](vcpu-rounds.md): all vCPUs at once, in place of QEMU's six rounds.
- [many-disks](many-disks.md): asking the storage about all disks at once in the pause.
- [pause-beside-bulk](pause-beside-bulk.md): why the pause grew with memory, and why a q35 machine loads slowly.
- [qemus-mover-under-a-key](qemus-mover-under-a-key.md): QEMU's own migration is encrypted with a key from the agents.
- [sharing-private-memory](sharing-private-memory.md): the emulator shares private huge pages, and small ones only by the operator's choice.
- [verdicts](verdicts.md): each VM has a verdict on how it would move.
- [unknown-qemus](unknown-qemus.md): a vendor's build gets its dirty log, and is verified until it is trusted.
- [settings-for-domains](settings-for-domains.md): a cap on postcopy and verified moves, as settings of the host.
- [vhost-user](vhost-user.md): domains with vhost-user move whole before they run.

## The fleet
- [libvirt-drains](libvirt-drains.md): domains are listed from libvirtd's own files, and moved by the operator's command. *Partly replaced.*
- [domain-fate](domain-fate.md): one rule says what has become of a domain, for every reader.
- [fleet-state-and-fencing](fleet-state-and-fencing.md): etcd holds only what operators want, and a planner's orders expire. *Partly replaced.*
- [typed-waits-in-the-fleet](typed-waits-in-the-fleet.md): the planner decides by enums, and one file reads the last release's sentences.
- [fleet-proof](fleet-proof.md): proving that a host is empty before its reboot, and stopping a planner that is in doubt.
- [draining-through-nova](draining-through-nova.md): why the planner calls Nova, with which credential, and what it does when Nova finds no host.
- [novas-api](novas-api.md): what the planner assumes of Nova's API, and where each point can be checked.
- [asking-nova-for-postcopy](asking-nova-for-postcopy.md): why hosts ask a planner for Nova's force-complete, and whose race leaves instances in `ERROR`.
- [mending-novas-record](mending-novas-record.md): a script finishes or undoes in Nova a move whose nova-compute has died.
- [what-holds-a-host-under-nova](what-holds-a-host-under-nova.md): one table of Nova's states, and how new an answer must be for a grant.
- [unattended-rollouts](unattended-rollouts.md): the reboot agent, and a judge of stalls over many moves.

## How we know that it is right
- [checks-for-many-authors](checks-for-many-authors.md): a short check for each change, and nothing in CI that a rebase changes.
- [fault-tests](fault-tests.md): a relay stops a migration at an exact point, and chaos changes its inputs in mid-move.
- [one-driver](one-driver.md): the simulator runs the shipped threads on fibers, and predicts a move of 768 GiB.
- [fuzzing-and-model](fuzzing-and-model.md): fuzzers, a model of the handover, and a review of TLS.
- [safe-defaults](safe-defaults.md): which defaults trusted the network or another host, and why each changed or stays. *Partly replaced.*
- [seeds-and-figures](seeds-and-figures.md): tests have fixed seeds, a soak draws fresh ones, and a table guards the simulated figures. *Partly replaced.*
- [one-queue](one-queue.md): every check of CI is a job in one queue, and where its minutes go.

## The lab's instruments
- [how-we-measure](how-we-measure.md): filler memory (*ballast*) that fits 768 GiB on one machine, void runs, and telling a change from noise.
- [guest-check-and-timing](guest-check-and-timing.md): how the stand-in guest checks every read and times every fault.
- [guest-log-and-late-queries](guest-log-and-late-queries.md): its exact dirty log, and its count of late queries.
- [database-benchmark](database-benchmark.md): SQLite on real KVM vCPUs, with no kernel.
- [link-emulator](link-emulator.md): emulating 25 Gbit with a TCP proxy, and how accurate that is.
- [link-at-100-gbit](link-at-100-gbit.md): making the proxy carry 100 Gbit, and telling when it cannot.
- [packet-link](packet-link.md): a link of real packets at 25 Gbit, how exact it is, and what it showed.
- [reserving-huge-pages](reserving-huge-pages.md): getting huge pages quickly, and always giving them back.
