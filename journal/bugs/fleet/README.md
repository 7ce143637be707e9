# Bugs: fleet

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A move whose other host has forgotten it holds a drain until `abandon`](record-waits-for-abandon.md) | open |
| [A wrong clock had a drain or a rollout count an earlier move, or pass over a loss](clocks-decided-which-moves-count.md) | partly fixed |
| [A host kept its grant without end for an instance that was soft-deleted during the patch](grant-kept-for-a-soft-deleted-instance.md) | partly fixed |
| [Old members of a restored etcd elect a second planner](old-etcd-members-elect-a-second-planner.md) | partly fixed |
| [A port is bound back to the old host just after `mend-record` has run](port-rebound-after-the-repair.md) | partly fixed |
| [An instance that was soft-deleted and restored during the patch was deleted for good](restore-during-the-patch.md) | partly fixed |
| [A safe domain "may have been lost" when libvirtd was not heard](unheard-libvirtd-makes-a-false-loss.md) | partly fixed |
| [A move lost its room when its source could not tell of it](a-move-loses-its-room.md) | fixed |
| [Neither `rollout abort` nor `cordon` stopped the reboots](abort-does-not-stop-reboots.md) | fixed |
| [`rollout abort` hid the loss that had paused the rollout](abort-hides-a-loss.md) | fixed |
| [At the offer, `domjobabort` succeeded and did nothing](abort-that-did-nothing.md) | fixed |
| [A move that had been aborted was called lost](aborted-move-called-lost.md) | fixed |
| [A source that heard that the VM had arrived went on saying LOST](arrived-vm-called-lost.md) | fixed |
| [A fleet said that a VM may have been lost, though it had arrived](arrived-vm-may-have-been-lost.md) | fixed |
| [A drain succeeded though QEMU's own postcopy had lost an attached domain](attached-qemu-erases-a-loss.md) | fixed |
| [A lock with a long queue was taken for free](busy-lock-taken-for-free.md) | fixed |
| [With `--max-postcopy`, each move of a libvirt domain was refused](cap-keeps-a-domain-from-a-drain.md) | fixed |
| [After `local.vmm_socket` was changed, a host with running VMs was granted a reboot](changed-socket-hides-vms.md) | fixed |
| [A rollout doubted a move that its destination had called completed](completed-arrival-called-lost.md) | fixed |
| [A drain and a pause were confirmed before the hosts knew of them](confirmed-before-the-hosts-knew.md) | fixed |
| [A cordoned host took a VM after a crash, or in a cell that had stopped](cordon-confirmed-with-the-door-open.md) | fixed |
| [A rollout succeeded, and a drain said nothing, though a VM had gone with its source](cordon-hides-a-vm-lost-with-its-source.md) | fixed |
| [A cordoned host took anybody's VMs while one move could not reach it](cordon-left-the-door-open.md) | fixed |
| [A cordon did not reach Nova for a host that the planner had not heard](cordon-never-reached-nova.md) | fixed |
| [A host took a VM after its cordon was confirmed](cordon-waited-for-a-move-that-had-got-in.md) | fixed |
| [A cordoned host stayed open for a source that was silent](cordoned-host-open-for-a-silent-source.md) | fixed |
| [A cordoned host took a VM from `pageferry migrate`](cordoned-host-takes-a-vm.md) | fixed |
| [A host that crashes just as it is granted a reboot counted as patched](crash-passes-for-a-patch.md) | fixed |
| [A rollout ran on over a VM whose destination was called dead while its source was silent](dead-destination-beside-a-silent-source.md) | fixed |
| [A host that was called dead, and came back with its grant, was not counted as out](dead-host-back-with-a-grant.md) | fixed |
| [One dead host stopped a whole rollout](dead-host-stops-a-rollout.md) | fixed |
| [A rollout went on though a VM had gone with its source](dead-source-pauses-no-rollout.md) | fixed |
| [A drain's deadline put all of a host's VMs into postcopy at once](deadline-hurries-all-at-once.md) | fixed |
| [A deadline is found to be at risk too late for a busy VM](deadline-is-seen-too-late.md) | fixed |
| [A deadline waits for a VM's back-off](deadline-waits-for-a-back-off.md) | fixed |
| [A domain that was shut down before its move began "may have been lost"](domain-ended-before-its-move-began.md) | fixed |
| [`drain` exited with 0 on a report that was older than the command](drain-answers-from-an-old-report.md) | fixed |
| [A drain succeeded on a report that had been held up](drain-believes-a-late-report.md) | fixed |
| [A drain called a VM lost that had been taken over](drain-keeps-a-loss-that-was-taken-back.md) | fixed |
| [A drain that had lost a VM succeeded, and said nothing](drain-loses-a-vm-in-silence.md) | fixed |
| [A drain succeeded over a domain that QEMU's own migration had lost](drain-missed-qemus-own-move.md) | fixed |
| [A drain succeeded by moving a domain that its first try had left paused](drain-moved-a-domain-left-paused.md) | fixed |
| [A drain succeeded, and a VM then landed on that host](drain-of-a-rebooted-host-ignored-an-arrival.md) | fixed |
| [A drain outlasted its deadline, and did not say what it waited for](drain-outlasts-its-deadline.md) | fixed |
| [A drain sent more VMs to a host that had crashed with one](drain-sent-on-to-a-crashed-host.md) | fixed |
| [A drain succeeded though its VM was lost with both hosts](drain-succeeds-after-both-hosts-crash.md) | fixed |
| [`drain` exited with 0, and the VMs were still there](drain-succeeds-with-vms-left.md) | fixed |
| [A drain went back and forth between two destinations that failed](drain-tries-two-destinations-for-ever.md) | fixed |
| [A drain waited for ever for a destination that had been called dead](drain-waited-for-a-dead-destination.md) | fixed |
| [A drain waits for a link that a dead host's moves hold](drain-waits-for-a-link-that-never-frees.md) | fixed |
| [A host that an operator had drained kept its turn, and was rebooted](drained-host-kept-its-turn.md) | fixed |
| [A paused rollout granted a reboot to any host that was drained](drained-host-reboots-in-a-pause.md) | fixed |
| [A drain succeeded while Nova had the instance on the old host](drained-with-the-record-left-behind.md) | fixed |
| [A drain's dry run passed over a VM that was still arriving](dry-run-passed-over-an-arrival.md) | fixed |
| [A drain's dry run promises a domain that pageferry then refuses](dry-run-promises-a-refused-domain.md) | fixed |
| [A drain that `uncordon` had ended went on watching, and exited with 0](ended-drain-succeeded.md) | fixed |
| [A task that Nova never ended stopped a rollout in silence](endless-task-stopped-a-rollout.md) | fixed |
| [A planner overwrites the only evidence of a lost change](evidence-of-a-lost-change-is-overwritten.md) | fixed |
| [A source says `failed`, and after a restart does not know the move](failed-move-without-a-witness.md) | fixed |
| [A failing cell of Nova's passed for an empty host](failing-cell-passed-for-an-empty-host.md) | fixed |
| [A copy from a planner with a fast clock undid a confirmed cordon](fast-clock-loses-a-cordon.md) | fixed |
| [A reboot was first granted after a confirmed pause, abort or cordon](first-yes-after-a-pause.md) | fixed |
| [A fleet overlooked a VM that a move had left paused](fleet-overlooks-a-vm-left-paused.md) | fixed |
| [A drain or a rollout said nothing of a VM that it had left stopped](fleet-passed-over-a-stopped-vm.md) | fixed |
| [FleetLock did not hear IPv6 where the planner's other port did](fleetlock-was-deaf-on-ipv6.md) | fixed |
| [A split of etcd went unseen after `--force-new-cluster`](forced-etcd-keeps-its-id.md) | fixed |
| [A host that brought a grant from a cell with a fast clock got no next one](foreign-grant-bars-the-next.md) | fixed |
| [With several cells, `uncordon --forget` could not be repeated](forget-cannot-be-repeated-among-cells.md) | fixed |
| [A VM that was booted after a crash passed for the one that had been lost](fresh-vm-passes-for-a-lost-one.md) | fixed |
| [A host that sat on its grant was not named after a planner's clock had been ahead](grant-dated-by-its-number.md) | fixed |
| [A host that was taken out of its fleet took VMs while it held a grant](grant-forgotten-outside-the-fleet.md) | fixed |
| [A reboot was granted on a look at Nova that was a minute old](grant-on-an-old-look-at-nova.md) | fixed |
| [A grant refused no start in the lab's OpenStack](grant-refused-nothing-in-the-lab.md) | fixed |
| [A host was granted a reboot and listed as draining](granted-host-listed-as-draining.md) | fixed |
| [The guide to OpenStack changed nothing in a configuration from b1b81e6d](guide-edits-nothing-on-an-upgraded-host.md) | fixed |
| [A drain said "may have been lost" of a domain that never ran on its host](half-arrived-domain-called-lost.md) | fixed |
| [A host that reported and sat on its grant held a rollout up unnamed](host-sits-on-its-grant.md) | fixed |
| [An order that changed nothing was unknown to the next planner](idle-order-was-not-stored.md) | fixed |
| [Reloading a planner's key early in its term stopped a sound cell](key-reload-stops-a-cell.md) | fixed |
| [An `uncordon` that was late ended a later, confirmed drain](late-uncordon.md) | fixed |
| [A VM that was booted afresh erased the loss of its namesake](later-boot-erases-a-loss.md) | fixed |
| [Later endings hid a lost VM from a drain](later-endings-hide-a-loss.md) | fixed |
| [A VM that was lost while the rollout was paused was not told of](loss-in-a-pause-is-swallowed.md) | fixed |
| [A drain sent more VMs to the host that had just lost one](loss-named-no-destination.md) | fixed |
| [A lost change that showed only under a later planner went unnoticed](lost-change-unnoticed-by-a-later-planner.md) | fixed |
| [A rollout passed over a VM whose source lost power in the handover, and its disk](lost-in-the-handover-with-an-empty-disk.md) | fixed |
| [A VM that went with its source was passed over if its move had no claim](lost-with-its-source-without-a-claim.md) | fixed |
| [`mend-record` called a rescued instance active, and refused a paused one](mend-record-misread-the-state.md) | fixed |
| [A stopped cell does not go on when its witnesses' disks are mended](mended-disk-does-not-start-the-cell.md) | fixed |
| [Nova was asked for a move after `rollout pause` had answered](move-began-after-the-pause.md) | fixed |
| [A drain did not answer for a move that called its destination by another name](move-to-another-name-had-no-claim.md) | fixed |
| [A sound move to a forgotten host paused a rollout](move-to-forgotten-host-called-lost.md) | fixed |
| [A source calls a VM lost that has arrived and moved on](moved-on-vm-called-lost.md) | fixed |
| [Moves were counted twice if their host was cordoned while it was unheard](moves-counted-twice-after-a-cordon.md) | fixed |
| [A move was not counted if it ended while its rollout was aborted](moves-of-an-aborted-rollout-were-not-counted.md) | fixed |
| [A namesake's move passed for one whose id no planner had heard](namesake-passes-for-an-unheard-move.md) | fixed |
| [The planner reached no Nova at an IPv6 address that has a letter](no-nova-at-an-ipv6-address.md) | fixed |
| [On Debian 13, a planner did not start on a kernel without IPv6](no-planner-without-ipv6.md) | fixed |
| [A daemon did not connect again after its clock was set back](no-reconnection-after-a-step.md) | fixed |
| [An old disk opens an abandoned move again, which blocks a drain and a reboot](old-disk-opens-an-abandoned-move.md) | fixed |
| [An old disk brought back a grant that had been given back](old-disk-revives-a-grant.md) | fixed |
| [An old intent erased a later grant from a host's disk](old-intent-erases-a-grant.md) | fixed |
| [A drain called a VM lost that it had moved](old-loss-laid-on-a-later-drain.md) | fixed |
| [Moves from before a rollout paused it](old-moves-pause-a-rollout.md) | fixed |
| [An old move on a restored disk was called a loss of a later drain](old-open-record-called-a-loss.md) | fixed |
| [A VM "may have been lost" because its destination's report was late](old-report-makes-a-false-loss.md) | fixed |
| [An agent of fa98b1fa still sent all of a drain's VMs to a host that lost them](older-agent-sent-all-to-a-crashing-host.md) | fixed |
| [`uncordon --forget` succeeded under a planner that cannot forget](older-planner-did-not-forget.md) | fixed |
| [The end of one move of Nova's also ended that instance's next move](one-ending-ends-two-moves-of-nova.md) | fixed |
| [One host could lock every host out of its cell](one-host-locks-a-cell-out.md) | fixed |
| [`cordon` went to a host's former cell](order-goes-to-a-former-cell.md) | fixed |
| [Both of an anti-affinity pair were sent to one host at once](pair-moved-to-one-host-at-once.md) | fixed |
| [A planner that reached etcd and no host kept its cell stopped](planner-cut-off-from-its-hosts.md) | fixed |
| [No planner was elected after etcd was restored key by key](planner-key-without-a-lease.md) | fixed |
| [The planner sent a host more VMs than it had memory for](planner-overfills-small-pages.md) | fixed |
| [A cordoned host took VMs for as long as QEMU's own migration to it lasted](qemus-move-kept-a-door-open.md) | fixed |
| [A drain succeeded over a domain that never ran after QEMU's own postcopy](qemus-postcopy-completes-without-a-guest.md) | fixed |
| [The reboot agent rebooted a host whose grant had gone back](reboot-after-the-grant-went-back.md) | fixed |
| [The reboot agent's first start gave back a grant that somebody else held](reboot-agent-gave-anothers-grant-back.md) | fixed |
| [A reboot was granted over a VM that /proc hid from the agent](reboot-granted-over-a-hidden-vm.md) | fixed |
| [A reboot was granted over a VM that is neither libvirt's nor uses the library](reboot-over-a-foreign-vm.md) | fixed |
| [With a slow Nova, a host rebooted under a tenant's task](reboot-under-a-tenants-task.md) | fixed |
| [A domain that a draining host had turned away "may have been lost"](refused-domain-was-called-lost.md) | fixed |
| [A reboot that was refused counted as granted, and as a patch](refused-reboot-counts-as-granted.md) | fixed |
| [Replacing a planner's certificates could end its term](reload-cost-a-planner-its-lease.md) | fixed |
| [A planner's restart hid a VM that had arrived stopped](restart-hid-a-stopped-arrival.md) | fixed |
| [A cancelled move on a restored disk paused a rollout](restored-cancel-called-a-loss.md) | fixed |
| [An old move on a restored disk passed for the one that had lost its VM](restored-disk-hides-a-loss.md) | fixed |
| [A refused resume named only the first cell's loss](resume-hides-the-second-cells-loss.md) | fixed |
| [A suspended instance lost its memory when it was resumed during a patch](resume-on-a-granted-host.md) | fixed |
| [`rollout resume` passed over a loss that no status had shown](resume-passed-over-a-loss-in-another-cell.md) | fixed |
| [`rollout resume` went on over a lost VM that nobody had been shown](resume-swallowed-a-loss.md) | fixed |
| [A reverted resize ended a running instance](revert-to-a-granted-host.md) | fixed |
| [A rollout ended with 0 while Nova had a host disabled](rollout-done-with-a-host-disabled.md) | fixed |
| [A rollout was done without the hosts that its planner had not heard](rollout-done-without-a-host.md) | fixed |
| [A rollout ran on over a domain that a move had left paused](rollout-missed-a-paused-domain.md) | fixed |
| [A rollout named only its last loss, and one of another name named none](rollout-names-only-its-last-loss.md) | fixed |
| [A rollout ran on over a VM that was lost with its destination](rollout-ran-on-over-a-crashed-destination.md) | fixed |
| [A rollout ran on over a VM that was only kept](rollout-runs-on-over-a-kept-vm.md) | fixed |
| [A rollout stood still for ever and named no host](rollout-stood-still-and-named-no-host.md) | fixed |
| [A migration that Nova left as `running` stopped a rollout in silence](running-move-was-trusted-for-ever.md) | fixed |
| [A newline in a planner's key file stopped a sound cell](seal-depended-on-line-ends.md) | fixed |
| [A short cordon or drain ended a rollout for good](short-cordon-ends-a-rollout.md) | fixed |
| [A silent destination passed for one that had the domain](silence-passed-for-a-completed-postcopy.md) | fixed |
| [With a slow Nova, a grant took minutes, and a host was patched again](slow-nova-kept-a-host-from-its-grant.md) | fixed |
| [A witness was replaced while its first copy was on its way](slow-witness-was-replaced-at-once.md) | fixed |
| [A destination whose VMM was stalled passed for one that had rebooted](stalled-vmm-passed-for-a-dead-host.md) | fixed |
| [A standby took a host's reboots for an outage of the active planner](standby-took-reboots-for-an-outage.md) | fixed |
| [Hosts that Nova could not empty kept all turns](stuck-hosts-kept-all-turns.md) | fixed |
| [One stuck instance kept another host from its turn](stuck-instance-held-room.md) | fixed |
| [A user's suspend was laid on an order that had failed](suspend-was-laid-on-a-failed-order.md) | fixed |
| [An empty machine with a host's certificate got that host rebooted](two-machines-under-one-name.md) | fixed |
| [The planner's two ports gave a host different names](two-names-for-one-certificate.md) | fixed |
| [Two planners on one machine shared FleetLock's port in silence](two-planners-shared-a-port.md) | fixed |
| [An `uncordon` that was not confirmed was acted on](unconfirmed-uncordon-acted-on.md) | fixed |
| [`uncordon` did not end a drain that FleetLock had begun](uncordon-left-an-unplanned-drain.md) | fixed |
| [A host that was drained while it was unheard did not count in its rack](unheard-host-has-no-rack.md) | fixed |
| [`pageferry hosts` gave 0 VMs for a host that its planner had not heard](unheard-host-listed-as-empty.md) | fixed |
| [A drain that FleetLock had begun noted no lost VM](unplanned-drain-noted-no-loss.md) | fixed |
| [A grant that was given back unused went on counting](unused-grant-stays-in-the-mark.md) | fixed |
| [Upgrading the planners paused a rollout for a VM that was lost before it](upgrade-paused-a-rollout-for-an-old-loss.md) | fixed |
| [A nova-compute's write of its version passed for a heartbeat](version-write-passed-for-a-heartbeat.md) | fixed |
| [A VM that was started on a host with a grant was rebooted](vm-booted-after-a-grant.md) | fixed |
| [A deadline's order to switch over was not repeated if it was void](void-switch-over-not-repeated.md) | fixed |
| [Moves that only waited for their turn began after a loss, a cordon or a pause](waiting-moves-began-regardless.md) | fixed |
| [A watch gave up, with 15, on a deadline that gRPC had ended early](watch-gave-up-on-an-early-deadline.md) | fixed |
| [A watch succeeded for a rollout that lacked a host which was not cordoned](watch-passed-a-host-that-had-asked-to-reboot.md) | fixed |
| [A watch exited with 0 though one cell had never begun the rollout](watch-succeeds-for-a-cell-that-never-began.md) | fixed |
| [A watched rollout exited with 0 when its cell stopped](watch-succeeds-when-its-cell-stops.md) | fixed |
| [A rollout's watch used up the warning of a lost VM, and never printed it](watch-swallows-a-loss.md) | fixed |
| [A drain's watch took a later drain for its own](watch-takes-a-later-drain-for-its-own.md) | fixed |
| [The kernel's write tracking was believed unless a VMM said otherwise](write-tracking-believed-unasked.md) | fixed |
| [One wrong clock hid a lost VM from a drain or a rollout](wrong-clock-hid-a-loss.md) | fixed |
| [A host that had yielded its turn never got another, and was not named](yielded-host-never-got-a-turn.md) | fixed |
