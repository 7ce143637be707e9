# The journal

Why pageferry is built as it is, with the figures and the wrong turns. A page tells what was known when it was written.
[The documents](../README.md#read-on) say what holds now.

## Bugs
Each has a page: how it showed, its cause, its cure, what that cost, and its test. These are unfinished, and
[the known issues](../docs/known-issues.md) say what a user can do about them.

<!-- ./dev journal writes from here -->
- [A deadline is found to be at risk too late for a busy VM](bugs/fleet/deadline-is-seen-too-late.md): open.
- [A deadline waits for a VM's back-off](bugs/fleet/deadline-waits-for-a-back-off.md): open.
- [A drain waits for a link that a dead host's moves hold](bugs/fleet/drain-waits-for-a-link-that-never-frees.md): open.
- [A planner overwrites the only evidence of a lost change](bugs/fleet/evidence-of-a-lost-change-is-overwritten.md): open.
- [A stopped cell does not go on when its witnesses' disks are mended](bugs/fleet/mended-disk-does-not-start-the-cell.md): open.
- [A sound move to a forgotten host paused a rollout](bugs/fleet/move-to-forgotten-host-called-lost.md): open.
- [A namesake's move passes for one whose id no planner has heard](bugs/fleet/namesake-passes-for-an-unheard-move.md): open.
- [An old disk opens an abandoned move again, which blocks a drain and a reboot](bugs/fleet/old-disk-opens-an-abandoned-move.md): open.
- [Old members of a restored etcd elect a second planner](bugs/fleet/old-etcd-members-elect-a-second-planner.md): open.
- [A user's suspend is laid on an order that has failed](bugs/fleet/suspend-was-laid-on-a-failed-order.md): open.
- [A safe domain "may have been lost" when libvirtd is not heard](bugs/fleet/unheard-libvirtd-makes-a-false-loss.md): open.
- [A move that fails in the blackout leaves the domain defined at the destination](bugs/libvirt/definition-left-at-the-destination.md): open.
- [A late order of postcopy reaches the domain's next move](bugs/libvirt/late-order-reaches-the-next-move.md): open.
- [Preallocated memory on small pages arrives thin](bugs/libvirt/preallocated-memory-arrives-thin.md): open.
- [A restart of the agent forgets an accepted `postcopy` of a domain](bugs/libvirt/restart-forgets-an-order-of-postcopy.md): open.
- [`adopt --undo` leaves its diversion if QEMU was put back by hand](bugs/libvirt/undo-leaves-our-diversion.md): open.
- [An earlier move that ends late overwrites where the VM went](bugs/ownership/earlier-move-overwrites-a-departure.md): open.
- [A launch that has failed bars a boot, with a false reason](bugs/ownership/failed-launch-bars-a-boot.md): open.
- [A source's VMM that is killed at the fence, after its save, loses the VM](bugs/ownership/killed-at-the-fence-after-the-save.md): open.
- [A source that hears of the arrival after `abandon` boots the VM again](bugs/ownership/late-arrival-notes-no-departure.md): open.
- [A move's notice goes before the other host has heard of the end](bugs/ownership/notice-goes-at-the-local-ending.md): open.
- [QEMU's own stream makes a stale copy fresh](bugs/ownership/qemus-stream-makes-a-copy-fresh.md): open.
- [A `take-back` that the fence refuses loses the VM](bugs/ownership/refused-take-back-loses-the-vm.md): open.
- [`RUNS TWICE` is said of a VM that the fence has kept from that](bugs/ownership/runs-twice-said-though-the-fence-held.md): open.
- [A destination that waits for its disk denies that the VM runs there](bugs/ownership/slow-disk-hides-a-running-vm.md): open.
- [A boot that has waited runs on a qcow2's old tables](bugs/ownership/waiting-boot-has-old-tables.md): open.
- [A qcow2's external data file is not compared](bugs/qemu/data-file-is-not-compared.md): open.
- [The checksum that an e1000e fills in does not arrive](bugs/qemu/e1000e-checksums-not-logged.md): open.
- [A read error within QEMU's activation of a qcow2 costs the running VM](bugs/qemu/error-in-the-activation-drops-a-qcow2.md): open.
- [A base with the same data keeps a VM on its host](bugs/qemu/identical-base-is-refused.md): open.
- [A dry run promises a move that the waiting VMM refuses](bugs/reporting/dry-run-does-not-ask-the-waiting-vmm.md): open.
- [An ended move says for ever that it waits for the disk](bugs/reporting/ended-move-waited-for-the-disk.md): open.
- [A `retry` that fails at once may not say why](bugs/reporting/failed-retry-names-a-closed-lane.md): open.
- [`pageferry_migrations_total` counts a move twice, or never](bugs/reporting/move-counts-twice-or-never.md): open.
- [One move has several blackouts](bugs/reporting/one-move-has-several-blackouts.md): open.
- [A VM that is shut down just before its move is called lost](bugs/reporting/power-off-before-a-move-was-called-lost.md): open.
- [A guest that powers off in postcopy is called lost](bugs/reporting/power-off-in-postcopy-is-called-lost.md): open.
- [An agent that starts without a move's record forgets its ending](bugs/reporting/start-without-a-record-forgets-an-ending.md): open.
- [`status VM` is refused once a VM that stayed has exited](bugs/reporting/status-of-a-name-is-refused.md): open.
- [The time left jumps after a restart of the agent](bugs/reporting/time-left-jumps-after-a-restart.md): open.
- [A VMM keeps a shutdown from cancelling another VM's move](bugs/security/borrowed-id-holds-a-shutdown.md): open.
- [One QEMU's command line makes the planner hang up on its host](bugs/security/command-line-silences-a-host.md): open.
- [A hostile host can put off another's reboot](bugs/security/hostile-host-puts-off-a-reboot.md): open.
- [Offers of huge VMs keep another move's cut lanes out](bugs/security/huge-offers-keep-lanes-out.md): open.
- [Long texts in facts break `list`, the shutdown and the record of attempts](bugs/security/long-texts-in-facts.md): open.
- [Malformed facts, repeated, block the agent's API](bugs/security/malformed-facts-block-the-api.md): open.
- [A QEMU whose domain has an odd name speaks for any UUID](bugs/security/qemu-speaks-for-any-uuid.md): open.
- [`pageferry_attach()` just after `pageferry_detach()` is refused at times](bugs/service/attach-just-after-a-detach-is-refused.md): open.
- [A throttle's `lift` is called while the VM is paused](bugs/service/throttle-is-lifted-in-the-pause.md): open.
- [On real processes a fault can find more bulk ahead of it than the bound](bugs/transfer/bulk-ahead-on-real-processes.md): open.
- [With many vCPUs, the p99 of faults is over 5 ms](bugs/transfer/faults-over-5-ms.md): open.
- [Two VMs that just fit a tmpfs cannot arrive together](bugs/transfer/room-counted-twice-as-pages-arrive.md): open.
- [Two commands by the monitor at the end of a paused move lose the domain](bugs/libvirt/capabilities-by-the-monitor-lose-a-paused-domain.md): partly fixed.
- [libvirt gives a shared image back to root if it has not ended the source itself](bugs/libvirt/shared-image-given-back-to-root.md): partly fixed.
- [A boot on the image below a snapshot leaves the paused copy fresh](bugs/ownership/boot-below-a-snapshot.md): partly fixed.
- [Between two keepers, a source that has handed a VM over admits its boot](bugs/ownership/boot-between-two-keepers.md): partly fixed.
- [A stale copy passes the fence when the VM saves the same state again](bugs/ownership/equal-state-passes-the-fence.md): partly fixed.
- [A resume that fails once lets a boot in, and the VM runs twice](bugs/ownership/failed-resume-lets-a-boot-in.md): partly fixed.
- [The fence locks out a VMM that locks its whole image](bugs/ownership/fence-locks-out-its-vmm.md): partly fixed.
- [A destination that never ran marks one disk, and the only copy is refused](bugs/ownership/half-a-mark.md): partly fixed.
- [A restarted destination lets its source resume before it has heard of a boot](bugs/ownership/refusal-came-before-a-vmm-attached.md): partly fixed.
- [A boot that is refused destroys the only copy](bugs/ownership/refused-boot-destroyed-the-copy.md): partly fixed.
- [A boot that the fence refuses has already written the running VM's disk](bugs/ownership/refused-boot-writes-the-disk.md): partly fixed.
- [A supervisor restarts the source's VMM after the handover, and the VM runs twice](bugs/ownership/restart-after-the-handover.md): partly fixed.
- [`retry` runs a stale copy where the VM was booted and shut down again](bugs/ownership/retry-missed-a-boot.md): partly fixed.
- [A QEMU whose guest stands still has no fence](bugs/ownership/stopped-qemu-has-no-fence.md): partly fixed.
- [A lock that the storage has dropped is never taken again](bugs/ownership/storage-drops-the-lock.md): partly fixed.
- [A paused copy runs on a disk that was written without a mark](bugs/ownership/writer-leaves-no-mark.md): partly fixed.
- [The vCPUs' vendor, address bits and enlightenments were not compared](bugs/qemu/cpu-settings-were-not-compared.md): partly fixed.
- [After one read error, a second `cont` ran the guest without its disks](bugs/qemu/second-cont-ran-without-disks.md): partly fixed.
- [After a restart, an order was judged only when somebody next asked](bugs/reporting/adopted-order-was-judged-late.md): partly fixed.
- [A VMM that kept its memory's file busy as it attached froze the agent](bugs/security/attaching-vmm-froze-the-agent.md): partly fixed.
- [A VMM that punched holes in its ledger delayed the faults of other VMs](bugs/security/holes-in-a-ledger-delay-others.md): partly fixed.
- [Any local user could keep a host from being rebooted](bugs/security/local-user-blocks-a-reboot.md): partly fixed.
- [On a path of over 200 ms, healthy lanes were given up again and again](bugs/transfer/long-path-loses-its-lanes.md): partly fixed.

All bugs, by area: [fleet](bugs/fleet/README.md) (106), [libvirt](bugs/libvirt/README.md) (58), [ownership](bugs/ownership/README.md) (111), [qemu](bugs/qemu/README.md) (66), [reporting](bugs/reporting/README.md) (58), [security](bugs/security/README.md) (28), [service](bugs/service/README.md) (42), [tests](bugs/tests/README.md) (20), [transfer](bugs/transfer/README.md) (46).
<!-- to here -->

## The rest
| | |
| --- | --- |
| [decisions](decisions/README.md) | Each design decision: the problem, every option with its figures, and the choice |
| [measurements](measurements/README.md) | Scorecards, comparisons, audits and checks of the promises, each on one commit |
| [replaced](replaced/README.md) | Designs that have made way for others |
| [words](words.md) | The words and the names of benchmarks that most pages use |

**To start**, read [preemption](decisions/preemption.md) for why faults are fast, [ledger](decisions/ledger.md) for why an agent may be
killed at any moment, [dirty-log](decisions/dirty-log.md) for what a database needs, and [audit](measurements/audit.md) for what others found wrong.

A new bug's page goes into `bugs/AREA`. It begins with its title, an empty line, and `**Open.**`, `**Partly fixed.**` or `**Fixed.**`.
Any other page gets a line in its folder's index. `./dev journal` then rewrites the tables of bugs, and checks all links.
