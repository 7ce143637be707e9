# Bugs: transfer

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A loan is forgotten when the urgent channel falls silent](loan-is-lost-with-its-lane.md) | open |
| [Thin memory is counted but not reserved, and is charged to the agent](thin-memory-is-not-reserved.md) | open |
| [Four moves on two cores lost lanes for minutes, on a crowded machine](two-cores-on-a-crowded-machine.md) | open |
| [One poisoned page killed the source's agent, and every agent after it](a-poisoned-page-killed-every-agent.md) | partly fixed |
| [On real processes a fault can find more bulk ahead of it than the bound](bulk-ahead-on-real-processes.md) | partly fixed |
| [With many vCPUs, the p99 of faults is over 5 ms](faults-over-5-ms.md) | partly fixed |
| [On a path of over 200 ms, healthy lanes were given up again and again](long-path-loses-its-lanes.md) | partly fixed |
| [Several sources on a link that has slowed down put too much bulk ahead of a fault](several-sources-on-a-slowed-link.md) | partly fixed |
| [Zeroing 1 GiB pages for one VM stalled the faults of another](zeroing-stalls-another-vm.md) | partly fixed |
| [`max-rate 0Mbit` lifted the cap](a-cap-of-zero-lifted-the-cap.md) | fixed |
| [With lending, a kill between settling and sealing left a move that never ended](a-kill-before-sealing-left-pages-lent.md) | fixed |
| [`explain` left a stall unexplained if it struck a lane that was just connecting](a-lane-that-was-never-up-was-unexplained.md) | fixed |
| [A dirty log whose first start failed was never started again](a-log-that-failed-to-start-stayed-off.md) | fixed |
| [`explain` now and then left much of a fault on a small page unexplained](a-neighbours-request-left-a-fault-unexplained.md) | fixed |
| [A thread that touched a punched huge page waited until postcopy ended](a-punched-huge-page-was-never-served.md) | fixed |
| [A host that refused a page of a memfd killed the VMM, or had stale bytes delivered](a-refused-page-of-a-memfd.md) | fixed |
| [A stray boot in precopy barred the orders that would have saved the VM](boot-in-precopy-bars-every-order.md) | fixed |
| [A fault found more bulk ahead of it than the bound](bulk-ahead-of-a-fault.md) | fixed |
| [A cap on postcopy let a VM without a dirty log into postcopy](cap-let-comparing-into-postcopy.md) | fixed |
| [A cap on postcopy let a VM pause with all its memory still to send](cap-missed-what-was-put-back.md) | fixed |
| [`--check-config` passed files with which the agent could not start](check-config-passed-bad-files.md) | fixed |
| [`pageferry check` said "ready" of files with which the agent cannot start](check-passed-what-cannot-start.md) | fixed |
| [`max-rate` with an empty name capped the whole host](empty-name-caps-the-host.md) | fixed |
| [An expired certificate, or a stepped clock, froze a postcopy that was cut](expired-certificate-froze-a-postcopy.md) | fixed |
| [A fault was left on a stuck bulk lane beside idle urgent lanes](fault-left-on-bulk-beside-idle-urgent-lanes.md) | fixed |
| [Faults beyond 4,096 were forgotten](faults-beyond-4096.md) | fixed |
| [A lasting storm of small faults kept bulk from the source's lock](faults-starve-bulk-of-the-lock.md) | fixed |
| [A huge page waited a little too long beside faults on small pages](huge-page-waits-beside-small-ones.md) | fixed |
| [Precopy never ended if one lane could not connect again](lane-that-stays-down.md) | fixed |
| [Lanes that read zeros starved the vCPUs](lanes-that-read-zeros-starve-vcpus.md) | fixed |
| [A description that came late matched every machine](late-description-matched-everything.md) | fixed |
| [A `steady-state` that was late took back a later grant](late-steady-state.md) | fixed |
| [Page lending could lose writes, or the VM](lending-can-leave-a-hole.md) | fixed |
| [Lending's look for a gap was fooled by the legacy layout](lending-in-the-legacy-layout.md) | fixed |
| [Lines of a description were not compared](lines-of-a-description-not-compared.md) | fixed |
| [One fault of its load left a paused VM behind another's storm](load-that-faults-starves-the-pause.md) | fixed |
| [The 25th move to a host failed, and blamed the network](long-line-of-moves-fails.md) | fixed |
| [Postcopy sent the same chunks for ever on a long path](long-path-sends-for-ever.md) | fixed |
| [A low cap on the rate was exceeded up to twice](low-cap-was-doubled.md) | fixed |
| [A write that tracking missed was silent](missed-write-was-silent.md) | fixed |
| [Moves that waited for their turn kept 16 lanes each, which delayed faults and starved a small agent](moves-in-line-keep-all-lanes.md) | fixed |
| [Each new downtime woke the source of a move that had ended](new-downtime-woke-an-ended-move.md) | fixed |
| [Every pass but the first said that nothing was left of it](nothing-left-in-a-later-pass.md) | fixed |
| [One failed call of the userfaultfd was never repeated](one-failed-userfaultfd-call-froze-a-vm.md) | fixed |
| [Short outages emptied the line of moves for good](outages-emptied-the-line.md) | fixed |
| [A VM could be handed over into a path that carries no memory](path-drops-large-packets.md) | fixed |
| [Another VM's faults froze a paused VM for 5 s, and failed its move](paused-vm-starved-by-faults.md) | fixed |
| [A paused VM's bulk held up the faults of its own load](paused-vms-bulk-delays-its-own-load.md) | fixed |
| [One quiet pass could make precopy go on for thousands more](quiet-pass-prolongs-precopy.md) | fixed |
| [The link's rate stayed low for as long as faults filled it](rate-stays-low-while-faults-fill-it.md) | fixed |
| [An agent with cores of its own spun for ever when its lanes connected again](realtime-lanes-spun-in-openssl.md) | fixed |
| [A downtime that QEMU had refused counted for pageferry](refused-downtime-counted.md) | fixed |
| [A restarted destination gave one VM's room to another](restart-forgot-promised-room.md) | fixed |
| [A restart lifted an operator's cap on a managed move](restart-lifted-an-operators-cap.md) | fixed |
| [After a restart of the source's agent, `retry` took a poorer CPU](retry-compared-no-machines.md) | fixed |
| [A VM was handed to a tmpfs that had no room for it](room-counted-for-each-region.md) | fixed |
| [Two VMs that just fit a tmpfs cannot arrive together](room-counted-twice-as-pages-arrive.md) | fixed |
| [`--postcopy-after-precopy` could wait for ever](second-pass-not-told.md) | fixed |
| [A cut that was shorter than `migration.peer_timeout` failed a move](short-cut-failed-a-move.md) | fixed |
| [A migration with silent lanes kept the link empty](silent-lanes-hold-the-link.md) | fixed |
| [A chunk that took over 0.3 s on its lane never arrived](slow-chunk-never-arrives.md) | fixed |
| [A link that was slower than `link.rate` was sent everything many times](slow-link-is-sent-everything-again.md) | fixed |
| [A free link of 0.5 Gbit or less was taken for contended, and halved](slow-link-taken-for-contended.md) | fixed |
| [Sound lanes were dropped as silent when an agent's cores were full](sound-lanes-dropped-on-full-cores.md) | fixed |
| [Once the budget for copies was spent, a fault was left on a stuck lane](spent-budget-left-a-fault-on-a-stuck-lane.md) | fixed |
| [With lending on 1 GiB pages, a spent budget waited for the wrong pages](spent-budget-waited-for-the-wrong-page.md) | fixed |
| [A destination read the ledger's stage without the core's lock](stage-read-without-the-lock.md) | fixed |
| [A starved source took the link for slower than it is](starved-source-underrates-the-link.md) | fixed |
| [`explain` could not tell why a fault had waited for a source that was stopped before it](stop-before-a-fault-unexplained.md) | fixed |
| [A thin VM whose regions share a file could not move](thin-vm-counted-many-times.md) | fixed |
| [A thin VM took up to 512 times the room that it was admitted for](thin-vm-swelled-on-huge-tmpfs.md) | fixed |
| [The thread that reads faults could wait for a VMM's lock, or for another VM's handover](trap-thread-waited-for-a-vmms-lock.md) | fixed |
| [In a drain, moves that had waited for their turn used three lanes of eight](waiting-moves-kept-three-lanes.md) | fixed |
| [Zeros filled a thin VM's holes, and the full tmpfs was taken for the loss of its memory](zeros-filled-a-thin-vm.md) | fixed |
