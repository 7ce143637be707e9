# Bugs

`./dev journal` writes this page. A new bug's page goes into its area's folder, and begins with its
title, an empty line, and `**Open.**`, `**Partly fixed.**` or `**Fixed.**`.

By area: [fleet](fleet/README.md) (174), [libvirt](libvirt/README.md) (80), [ownership](ownership/README.md) (174), [qemu](qemu/README.md) (99), [reporting](reporting/README.md) (78), [security](security/README.md) (32), [service](service/README.md) (58), [tests](tests/README.md) (31), [transfer](transfer/README.md) (74).

## Unfinished
[The known issues](../../docs/known-issues.md) say what a user can do about these.

- [A move whose other host has forgotten it holds a drain until `abandon`](fleet/record-waits-for-abandon.md): open.
- [A disk command and the handover of a paused domain wait for each other](libvirt/snapshot-and-handover-wait-for-each-other.md): open.
- [Without a fence, an operator's false word runs a stale copy](ownership/false-word-is-believed.md): open.
- [An operator's own command can order postcopy behind a manager's back](ownership/own-command-goes-behind-the-manager.md): open.
- [A saved domain is refused on disks that were put back with it](ownership/restore-on-old-disks-is-refused.md): open.
- [A domain whose private memory was shared cannot move to a host of b1b81e6d](service/no-move-to-b1b81e6d-with-shared-memory.md): open.
- [A restart of an agent whose disk hangs freezes its VMs in postcopy](service/restart-on-a-hung-disk.md): open.
- [The trial of the packages once found a domain not running](tests/package-trial-found-a-domain-not-running.md): open.
- [A loan is forgotten when the urgent channel falls silent](transfer/loan-is-lost-with-its-lane.md): open.
- [Thin memory is counted but not reserved, and is charged to the agent](transfer/thin-memory-is-not-reserved.md): open.
- [Four moves on two cores lost lanes for minutes, on a crowded machine](transfer/two-cores-on-a-crowded-machine.md): open.
- [A wrong clock had a drain or a rollout count an earlier move, or pass over a loss](fleet/clocks-decided-which-moves-count.md): partly fixed.
- [A host kept its grant without end for an instance that was soft-deleted during the patch](fleet/grant-kept-for-a-soft-deleted-instance.md): partly fixed.
- [Old members of a restored etcd elect a second planner](fleet/old-etcd-members-elect-a-second-planner.md): partly fixed.
- [A port is bound back to the old host just after `mend-record` has run](fleet/port-rebound-after-the-repair.md): partly fixed.
- [An instance that was soft-deleted and restored during the patch was deleted for good](fleet/restore-during-the-patch.md): partly fixed.
- [A safe domain "may have been lost" when libvirtd was not heard](fleet/unheard-libvirtd-makes-a-false-loss.md): partly fixed.
- [A late order of postcopy reached the domain's next move](libvirt/late-order-reaches-the-next-move.md): partly fixed.
- [A paused domain without a dirty log is refused](libvirt/paused-domain-needs-a-dirty-log.md): partly fixed.
- [libvirt gives a shared image back to root if it has not ended the source itself](libvirt/shared-image-given-back-to-root.md): partly fixed.
- [Over ssh, libvirt lost the reason for a refusal](libvirt/ssh-loses-the-reason.md): partly fixed.
- [A thin domain swelled whenever QEMU read it](libvirt/thin-domain-swelled-when-qemu-read-it.md): partly fixed.
- [The mark of another file refuses the only copy](ownership/another-files-mark-refuses.md): partly fixed.
- [A boot on the image below a snapshot leaves the paused copy fresh](ownership/boot-below-a-snapshot.md): partly fixed.
- [A resume that fails once lets a boot in, and the VM runs twice](ownership/failed-resume-lets-a-boot-in.md): partly fixed.
- [A suspend, a plug or a move froze a guest while Ceph hung](ownership/guest-waits-for-a-hung-ceph.md): partly fixed.
- [A destination that never ran marks one disk, and the only copy is refused](ownership/half-a-mark.md): partly fixed.
- [A host boots a VM though another would have said that it runs](ownership/host-has-no-lead.md): partly fixed.
- [A state that the mark no longer names runs](ownership/mark-forgets-a-state.md): partly fixed.
- [A namesake's departure took the place of a domain's record](ownership/namesake-took-a-domains-record.md): partly fixed.
- [QEMU's own stream makes a stale copy fresh](ownership/qemus-stream-makes-a-copy-fresh.md): partly fixed.
- [The records of departures missed what the last release had done](ownership/records-missed-the-last-releases-moves.md): partly fixed.
- [A restarted destination lets its source resume before it has heard of a boot](ownership/refusal-came-before-a-vmm-attached.md): partly fixed.
- [A boot that the fence refuses has already written the running VM's disk](ownership/refused-boot-writes-the-disk.md): partly fixed.
- [`retry` runs a stale copy where the VM was booted and shut down again](ownership/retry-missed-a-boot.md): partly fixed.
- [A QEMU whose guest stands still has no fence](ownership/stopped-qemu-has-no-fence.md): partly fixed.
- [A lock that the storage has dropped is never taken again](ownership/storage-drops-the-lock.md): partly fixed.
- [A boot is left to a fence that cannot refuse it](ownership/unfenced-vm-is-recorded-as-fenced.md): partly fixed.
- [A fence that the hosts do not share is listed as one](ownership/unshared-fence-passes-for-one.md): partly fixed.
- [A VM was lost whose source's VMM died in a resume that had not started it](ownership/vmm-died-in-its-resume.md): partly fixed.
- [A paused copy runs on a disk that was written without a mark](ownership/writer-leaves-no-mark.md): partly fixed.
- [A guest was moved onto a base that differs between the samples](qemu/base-differs-between-the-samples.md): partly fixed.
- [A domain whose config drive was made anew could never move](qemu/config-drive-made-anew.md): partly fixed.
- [The vCPUs' vendor, address bits and enlightenments were not compared](qemu/cpu-settings-were-not-compared.md): partly fixed.
- [A base with the same data kept a VM on its host](qemu/identical-base-is-refused.md): partly fixed.
- [A copy of the top image alone landed on another base](qemu/incremental-copy-landed-on-another-base.md): partly fixed.
- [A VM was moved onto another volume of the same size](qemu/moved-onto-another-volume.md): partly fixed.
- [A retry resumed a domain on an old copy of its disk](qemu/retry-resumed-on-an-old-copy.md): partly fixed.
- [A base that was written by AIO or a mapping passed for touched](qemu/silent-write-passed-for-a-touch.md): partly fixed.
- [A domain was moved onto a vhost-user disk of another size](qemu/vhost-user-disk-was-not-compared.md): partly fixed.
- [No alert fired for a lost VM whose source said `unknown`](reporting/no-alert-for-an-unknown-ending.md): partly fixed.
- [An agent that starts without a move's record forgets its ending](reporting/start-without-a-record-forgets-an-ending.md): partly fixed.
- [An order said "stays at the source" of a domain that moved or was lost](reporting/unanswered-libvirtd-meant-no.md): partly fixed.
- [A refused boot wrote the file that the source was still sending](security/a-refused-boot-wrote-a-file-in-use.md): partly fixed.
- [A VMM that kept its memory's file busy as it attached froze the agent](security/attaching-vmm-froze-the-agent.md): partly fixed.
- [A VMM that punched holes in its ledger delayed the faults of other VMs](security/holes-in-a-ledger-delay-others.md): partly fixed.
- [A hostile host can put off another's reboot](security/hostile-host-puts-off-a-reboot.md): partly fixed.
- [Any local user could keep a host from being rebooted](security/local-user-blocks-a-reboot.md): partly fixed.
- [A step of the upgrade from b1b81e6d stranded running domains](service/deleting-the-cleartext-files-too-early.md): partly fixed.
- [The judges excused too much, and blamed wrongly](tests/judges-excused-too-much.md): partly fixed.
- [No random check troubled the fence, restarted a VMM or powered a guest off](tests/random-checks-missed-the-worst-bugs.md): partly fixed.
- [Tests asserted on measured time, memory or scheduling, and failed by chance](tests/tests-asserted-on-speed.md): partly fixed.
- [One poisoned page killed the source's agent, and every agent after it](transfer/a-poisoned-page-killed-every-agent.md): partly fixed.
- [On real processes a fault can find more bulk ahead of it than the bound](transfer/bulk-ahead-on-real-processes.md): partly fixed.
- [With many vCPUs, the p99 of faults is over 5 ms](transfer/faults-over-5-ms.md): partly fixed.
- [On a path of over 200 ms, healthy lanes were given up again and again](transfer/long-path-loses-its-lanes.md): partly fixed.
- [Several sources on a link that has slowed down put too much bulk ahead of a fault](transfer/several-sources-on-a-slowed-link.md): partly fixed.
- [Zeroing 1 GiB pages for one VM stalled the faults of another](transfer/zeroing-stalls-another-vm.md): partly fixed.
