# Bugs: ownership

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [Without a fence, an operator's false word runs a stale copy](false-word-is-believed.md) | open |
| [An operator's own command can order postcopy behind a manager's back](own-command-goes-behind-the-manager.md) | open |
| [A saved domain is refused on disks that were put back with it](restore-on-old-disks-is-refused.md) | open |
| [The mark of another file refuses the only copy](another-files-mark-refuses.md) | partly fixed |
| [A boot on the image below a snapshot leaves the paused copy fresh](boot-below-a-snapshot.md) | partly fixed |
| [A resume that fails once lets a boot in, and the VM runs twice](failed-resume-lets-a-boot-in.md) | partly fixed |
| [A suspend, a plug or a move froze a guest while Ceph hung](guest-waits-for-a-hung-ceph.md) | partly fixed |
| [A destination that never ran marks one disk, and the only copy is refused](half-a-mark.md) | partly fixed |
| [A host boots a VM though another would have said that it runs](host-has-no-lead.md) | partly fixed |
| [A state that the mark no longer names runs](mark-forgets-a-state.md) | partly fixed |
| [A namesake's departure took the place of a domain's record](namesake-took-a-domains-record.md) | partly fixed |
| [QEMU's own stream makes a stale copy fresh](qemus-stream-makes-a-copy-fresh.md) | partly fixed |
| [The records of departures missed what the last release had done](records-missed-the-last-releases-moves.md) | partly fixed |
| [A restarted destination lets its source resume before it has heard of a boot](refusal-came-before-a-vmm-attached.md) | partly fixed |
| [A boot that the fence refuses has already written the running VM's disk](refused-boot-writes-the-disk.md) | partly fixed |
| [`retry` runs a stale copy where the VM was booted and shut down again](retry-missed-a-boot.md) | partly fixed |
| [A QEMU whose guest stands still has no fence](stopped-qemu-has-no-fence.md) | partly fixed |
| [A lock that the storage has dropped is never taken again](storage-drops-the-lock.md) | partly fixed |
| [A boot is left to a fence that cannot refuse it](unfenced-vm-is-recorded-as-fenced.md) | partly fixed |
| [A fence that the hosts do not share is listed as one](unshared-fence-passes-for-one.md) | partly fixed |
| [A VM was lost whose source's VMM died in a resume that had not started it](vmm-died-in-its-resume.md) | partly fixed |
| [A paused copy runs on a disk that was written without a mark](writer-leaves-no-mark.md) | partly fixed |
| [After `STILL PAUSED`, the next move never paused the VM](a-move-after-still-paused-never-paused.md) | fixed |
| [A restart of the source's agent failed a managed move, saying that the VMM had no dirty log](a-restart-said-that-the-vmm-had-no-log.md) | fixed |
| [`abandon` is accepted while the other host's agent only restarts](abandon-in-a-restart.md) | fixed |
| [`abandon` destroyed a VM that was handed over and whole](abandon-of-a-whole-vm.md) | fixed |
| [`abandon` was accepted while the VMM lived](abandon-while-the-vmm-lives.md) | fixed |
| [A host denied an abandoned VM whose VMM still ran it](abandoned-vm-was-denied.md) | fixed |
| [A boot that never runs damages a paused VM's images as it opens them](admitted-boot-writes-as-it-opens.md) | fixed |
| [The API's `Cancel` succeeded for a VM that was left paused](api-cancel-left-a-vm-paused.md) | fixed |
| [`status` did not tell of a VM that had arrived stopped](arrived-stopped-untold.md) | fixed |
| [A backup's lock passes for QEMU's own](backups-lock-disarms-the-fence.md) | fixed |
| [A boot that comes just as a move ends passes both guards](boot-as-a-move-ends.md) | fixed |
| [A source resumes its VM beside a boot at its destination](boot-at-a-failed-destination.md) | fixed |
| [A VM that is booted beside its own paused VMM, while the agent is down, runs twice](boot-beside-a-paused-vmm.md) | fixed |
| [A restarted agent admits a boot beside the move's own VMM](boot-beside-an-unheard-vmm.md) | fixed |
| [Between two keepers, a source that has handed a VM over admits its boot](boot-between-two-keepers.md) | fixed |
| [A boot on a copy of an RBD pool blocklisted the original](boot-on-a-copy-of-the-pool.md) | fixed |
| [A boot on the RBD image below an overlay got in](boot-on-an-rbd-base.md) | fixed |
| [A boot takes the running VMM's lock for its own](boot-takes-anothers-lock-for-its-own.md) | fixed |
| [A boot was unseen while it waited for a stalled agent](boot-unseen-while-it-waits.md) | fixed |
| [`cancel VM` was answered from an earlier move's record](cancel-answered-from-an-earlier-move.md) | fixed |
| [A `cancel` is confirmed, and a `retry` then moves the VM after all](cancel-confirmed-before-the-resume.md) | fixed |
| [A cancel hung a journaled RBD disk for 30 s](cancel-hangs-a-journaled-disk.md) | fixed |
| [Closing a rebooted destination's record makes the source discard its whole copy](closed-record-discards-the-only-copy.md) | fixed |
| [A managed move that had completed was called `unknown` after a restart on an old disk](completed-move-called-unknown.md) | fixed |
| [A copy that has never run writes its images, and outdates no other boot](copy-that-never-ran-writes.md) | fixed |
| [A source that had crashed did not say that its VM had arrived stopped](crashed-source-misses-a-stopped-arrival.md) | fixed |
| [A volume that 30 other VMs have used strands the next one in its move](crowded-mark-strands-a-vm.md) | fixed |
| [A detach went unheard if the connection had just broken](detach-on-a-broken-connection.md) | fixed |
| [A VM that is detached during its resume keeps the fence's lock](detached-vm-keeps-the-lock.md) | fixed |
| [The fence's directory held up unrelated starts, and froze a suspend](directory-held-up-other-vms.md) | fixed |
| [A domain is called moved before it has passed its fence](domain-moved-before-its-fence.md) | fixed |
| [A VM was discarded if its source's VMM died just as it was to resume it](dying-vmm-was-given-the-vm-back.md) | fixed |
| [An earlier move that ends late overwrites where the VM went](earlier-move-overwrites-a-departure.md) | fixed |
| [A destination on an empty or damaged disk forgot a boot that it had seen](empty-disk-forgot-a-boot.md) | fixed |
| [A destination's `cancelled` or `failed` was open again after a restart](ending-opens-again.md) | fixed |
| [Three endings that a host worked out later were false](endings-worked-out-wrongly.md) | fixed |
| [A stale copy passes the fence when the VM saves the same state again](equal-state-passes-the-fence.md) | fixed |
| [A destination says `failed`, and after a `retry` says `completed`](failed-and-then-completed.md) | fixed |
| [On RBD, a boot that was refused or failed froze the VM for 30 s](failed-boot-keeps-the-rbd-lock.md) | fixed |
| [A launch that has failed bars a boot, with a false reason](failed-launch-bars-a-boot.md) | fixed |
| [A source that could not resume its VM forgets where it may be](failed-move-forgets-a-take-over.md) | fixed |
| [One failed resume left the VM paused, and it was said to run](failed-resume-at-the-source.md) | fixed |
| [A copy that the fence has refused runs at a later try](fence-forgets-a-refusal.md) | fixed |
| [The fence locks out a VMM that locks its whole image](fence-locks-out-its-vmm.md) | fixed |
| [After a snapshot or a mirror, the fence asks only the former image](fence-stays-on-the-former-image.md) | fixed |
| [A boot wrote the qcow2 of a stopped VM if a filter was on top](filter-hid-a-fragile-image.md) | fixed |
| [A `retry` is accepted and begins nothing](first-retry-began-nothing.md) | fixed |
| [Both hosts waited for ever after a cancel that the source's disk had missed](forgotten-cancel-leaves-both-waiting.md) | fixed |
| [A restart forgot an accepted `postcopy`](forgotten-postcopy-order.md) | fixed |
| [A truthful `take-over` at a former destination runs a VM twice](former-destination-takes-over.md) | fixed |
| [A host denies a VM whose VMM calls its former socket](former-socket-hides-a-vm.md) | fixed |
| [A move pauses a VM whose fence has long taken no writes](frozen-storage-freezes-the-vm.md) | fixed |
| [A full fence directory strands a VM that has no mark yet](full-directory-strands-a-vm.md) | fixed |
| [A destination on a full or old disk forgets a boot that it has seen](full-disk-forgot-a-boot.md) | fixed |
| [On a full XFS a guest froze in its move, and could not boot](full-xfs-froze-a-guest.md) | fixed |
| [A fence directory on GlusterFS serves an old mark](glusterfs-serves-an-old-mark.md) | fixed |
| [A hanging disk at the destination kept the VM paused, unseen](hanging-disk-kept-the-vm-paused.md) | fixed |
| [A host denied a domain that it was running](host-denied-a-domain-that-it-ran.md) | fixed |
| [A source resumes a stale copy while its destination's disk hangs](hung-disk-hid-a-boot.md) | fixed |
| [A VM whose source VMM has died could go to no other destination](kept-vm-has-one-destination.md) | fixed |
| [A source's VMM that was killed at the fence, after its save, lost the VM](killed-at-the-fence-after-the-save.md) | fixed |
| [On RBD, a failed start spared the lost host from the blocklist](lapsed-rbd-holder-is-forgotten.md) | fixed |
| [A source that hears of the arrival after `abandon` boots the VM again](late-arrival-notes-no-departure.md) | fixed |
| [A first attempt that returns after a failed retry shows an earlier phase](late-attempt-shows-an-earlier-phase.md) | fixed |
| [A completed move was shown as under way again](late-attempt-undid-an-arrival.md) | fixed |
| [A state that came late went with the agent](late-state-was-not-kept.md) | fixed |
| [The ending of a later attempt than the disk's was open again after the agent's restart](later-attempts-ending-opens-again.md) | fixed |
| [A restarted agent launched a second VMM beside one that it had not recorded](launch-ran-before-its-record.md) | fixed |
| [A file server's lease on a marked file failed a boot](lease-failed-a-boot.md) | fixed |
| [One passing ENOLCK costs a running VMM its lock for good](lock-service-that-was-away.md) | fixed |
| [A VMM's detach was lost behind its own orders](lost-detach.md) | fixed |
| [A VM that is lost on its way back erases where it went](lost-return-erases-a-departure.md) | fixed |
| [The mark on an image is never flushed](mark-is-not-flushed.md) | fixed |
| [The mark overwrites a file that has the VM's name](mark-overwrites-a-file.md) | fixed |
| [The fence's empty mount point passed for a fence](mount-point-passed-for-a-fence.md) | fixed |
| [A move back failed while the VM's last VMM there was still exiting](move-back-while-the-last-vmm-exits.md) | fixed |
| [A move failed just after an RBD volume was plugged again](move-fails-after-a-replug.md) | fixed |
| [The source discarded a whole VM that had never run at the destination](never-run-vm-discarded.md) | fixed |
| [A VM whose image has no room for a mark is listed as fenced](no-room-for-the-first-mark.md) | fixed |
| [A VM whose source VMM has died is lost if its one attempt fails](no-second-attempt.md) | fixed |
| [A move's notice goes before the other host has heard of the end](notice-goes-at-the-local-ending.md) | fixed |
| [An old disk kept a second attempt from being taken over](old-disk-refused-a-take-over.md) | fixed |
| [A full mark that comes back old refuses the only copy](old-mark-refuses-the-only-copy.md) | fixed |
| [The keeper of a move that an older agent began had no state](older-ledger-has-no-room-for-the-state.md) | fixed |
| [One shortage at the destination refused every later retry](one-shortage-refused-every-retry.md) | fixed |
| [A destination refused the only copy of a domain over a busy disk](only-copy-refused-over-a-disk.md) | fixed |
| [A lock that passes fails a load](passing-lock-fails-a-load.md) | fixed |
| [The pause of an aborted move froze the domain in the next](pause-of-an-earlier-move.md) | fixed |
| [A hot-plug freezes a running guest while the fence's directory hangs](plug-waits-for-the-fence.md) | fixed |
| [A poisoned page at the destination loses a VM whose source VMM has died](poison-in-the-pause-discards-the-only-copy.md) | fixed |
| [A preparing destination confirmed a cancel, and forgot it](preparing-destination-forgot-a-cancel.md) | fixed |
| [A departure by QEMU's own migration left no record](qemus-departure-left-no-record.md) | fixed |
| [On RBD, the lost host's entry in the blocklist ended after an hour](rbd-blocklist-expires.md) | fixed |
| [On RBD, the lock was void once a blocklist had been lifted](rbd-lock-is-void-after-a-blocklist.md) | fixed |
| [Storage that was read-only for a moment bars every later move](read-only-spell-bars-every-move.md) | fixed |
| [A reader's lock on the whole file voids the VM's lock for good](readers-lock-voids-the-fence.md) | fixed |
| [A reboot while Ceph hung ended the domain](reboot-while-ceph-hangs.md) | fixed |
| [A source resumed its copy of a VM that had been booted afresh since the handover](refusal-resumes-a-stale-copy.md) | fixed |
| [A boot that is refused destroys the only copy](refused-boot-destroyed-the-copy.md) | fixed |
| [A refused restore has already written the running VM's disk](refused-restore-writes-the-disk.md) | fixed |
| [A `take-back` that the fence refused lost the VM](refused-take-back-loses-the-vm.md) | fixed |
| [A renamed domain got past the fence and the boot guard](renamed-domain-ran-twice.md) | fixed |
| [A supervisor restarts the source's VMM after the handover, and the VM runs twice](restart-after-the-handover.md) | fixed |
| [Restarting the source's agent loses a VM whose source VMM has died](restart-drops-the-only-copy.md) | fixed |
| [A restart ended an attempt that had just begun](restart-ended-a-fresh-attempt.md) | fixed |
| [A restart in the pause records a fenced VM as one without a fence](restart-unfences-a-departure.md) | fixed |
| [A restarted source gave up a VM that the destination had loaded](restarted-source-gave-up-a-loaded-vm.md) | fixed |
| [A suspended domain that came by QEMU's own stream has no fence](restored-domain-has-no-entry.md) | fixed |
| [The library marks a run and calls `resume` after the VMM has detached](resume-after-a-detach.md) | fixed |
| [After a DIMM that could not be followed, `virsh resume` aborted QEMU](resume-used-a-freed-vm.md) | fixed |
| [A VM that had been resumed was called `STILL PAUSED`, and could not be moved](resumed-vm-called-still-paused.md) | fixed |
| [A `retry` ran the old copy beside a VMM that had yet to attach](retry-came-before-a-vmm-attached.md) | fixed |
| [A `retry` is accepted and does nothing](retry-did-nothing.md) | fixed |
| [A `retry` ran a stale copy in the stalled VMM of an earlier attempt](retry-joined-an-earlier-attempt.md) | fixed |
| [`retry --to` the source itself exits with 0, and does nothing](retry-to-the-source-itself.md) | fixed |
| [`RUNS TWICE` was said of a VM that the fence had kept from that](runs-twice-said-though-the-fence-held.md) | fixed |
| [A saved domain was restored after a boot on its base](saved-domain-missed-a-boot-on-its-base.md) | fixed |
| [A VM was lost with a state that no agent had read](saved-state-that-no-agent-read.md) | fixed |
| [The search for a VM stops after 32 hosts, or is misled by a false circle](search-for-a-vm-stops-or-is-misled.md) | fixed |
| [`take-over` of a second attempt is not checked for staleness](second-attempt-taken-over-unchecked.md) | fixed |
| [A VM whose image is shareable is listed as fenced, and runs twice](shareable-image-has-no-lock.md) | fixed |
| [A destination that waits for its disk denies that the VM runs there](slow-disk-hides-a-running-vm.md) | fixed |
| [A source tried a stale copy for 80 s, and not for 30](slow-refusals-prolonged-the-tries.md) | fixed |
| [After a completed postcopy, the source kept its copy and a job for good](source-kept-a-dead-copy.md) | fixed |
| [A source waited for ever for a destination that had completed and lost its disk](source-never-hears-of-an-arrival.md) | fixed |
| [A source that could not save an ending never learnt it](source-never-learnt-an-unsaved-ending.md) | fixed |
| [A restarted source asked a dead VMM to pause for ever](source-spun-on-a-dead-vmm.md) | fixed |
| [A sparse saved file was restored while the domain ran elsewhere](sparse-restore-ran-twice.md) | fixed |
| [A host ran its paused copy of a VM that it had seen run since](stale-copy-runs-after-a-later-run.md) | fixed |
| [A stale QEMU overwrites the true VM's data as it exits](stale-qemu-writes-as-it-exits.md) | fixed |
| [A source that had been stalled handed over a VM that had been booted afresh beside it](stalled-agent-missed-a-fresh-boot.md) | fixed |
| [A stalled source lost a VM that it could have saved](stalled-source-lost-a-saved-vm.md) | fixed |
| [A stalled VMM revived a move that had failed without it](stalled-vmm-revived-a-move.md) | fixed |
| [A VMM that attaches and never runs makes the moving copy stale](standby-marks-a-run.md) | fixed |
| [A source's `cancelled` or `failed` was open again after a restart, though its VMM was still there](stayed-ending-opens-again.md) | fixed |
| [One passing error of the storage opens the fence for good](storage-error-opens-the-fence.md) | fixed |
| [A supervisor's boot gets into the blackout of a later move](supervisor-takes-the-blackout.md) | fixed |
| [`take-back` resumed an old copy beside the VM itself](take-back-of-a-stale-copy.md) | fixed |
| [`take-back` is refused for a domain that never ran at its destination](take-back-refused-though-it-never-ran.md) | fixed |
| [Two fresh copies that start at once beside a reader's lock both run](two-starts-beside-a-reader.md) | fixed |
| [A domain without a fence starts on its former host while an agent is down](unfenced-domain-starts-on-silence.md) | fixed |
| [A launch kept other hosts out long after a cancel that was not heard](unheard-cancel-kept-hosts-out.md) | fixed |
| [A restarted source says `unknown` of a managed move, and then `completed`](unknown-and-then-completed.md) | fixed |
| [What the boot guard could not read or write counted as "no"](unreadable-departure-counted-as-none.md) | fixed |
| [A cancel that the source's disk had missed was never told to the destination](unsaved-cancel-is-never-told.md) | fixed |
| [An ending that the disk had missed was open again after the agent's restart](unsaved-ending-opens-again.md) | fixed |
| [A vhost-user disk counted as no disk](vhost-user-disk-counted-as-none.md) | fixed |
| [A VM that was left paused could be overlooked, or go unnoticed](vm-left-paused-goes-unnoticed.md) | fixed |
| [A VM that was lost with its source did not pause the rollout](vm-lost-with-its-source-pauses-nothing.md) | fixed |
| [The destination took a VM for a VMM that had died](vm-taken-for-a-dead-vmm.md) | fixed |
| [VMs that share an image undo each other's marks](vms-undo-each-others-marks.md) | fixed |
| [A boot that has waited runs on a qcow2's old tables](waiting-boot-has-old-tables.md) | fixed |
