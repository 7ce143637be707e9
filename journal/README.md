# The journal

Why pageferry is built as it is, with the figures and the wrong turns. A page tells what was known when it was written.
[The documents](../README.md#read-on) say what holds now.

## Bugs
Each has a page: how it showed, its cause, its cure, what that cost, and its test. These are unfinished, and
[the known issues](../docs/known-issues.md) say what a user can do about them.

<!-- ./dev journal writes from here -->
- [A move whose other host has forgotten it holds a drain until `abandon`](bugs/fleet/record-waits-for-abandon.md): open.
- [Without a fence, an operator's false word runs a stale copy](bugs/ownership/false-word-is-believed.md): open.
- [An operator's own command can order postcopy behind a manager's back](bugs/ownership/own-command-goes-behind-the-manager.md): open.
- [A saved domain is refused on disks that were put back with it](bugs/ownership/restore-on-old-disks-is-refused.md): open.
- [The trial of the packages once found a domain not running](bugs/tests/package-trial-found-a-domain-not-running.md): open.
- [A huge page waits a little too long beside faults on small pages](bugs/transfer/huge-page-waits-beside-small-ones.md): open.
- [A starved source takes the link for slower than it is](bugs/transfer/starved-source-underrates-the-link.md): open.
- [Four moves on two cores lost lanes for minutes, on a crowded machine](bugs/transfer/two-cores-on-a-crowded-machine.md): open.
- [A wrong clock had a drain or a rollout count an earlier move, or pass over a loss](bugs/fleet/clocks-decided-which-moves-count.md): partly fixed.
- [Old members of a restored etcd elect a second planner](bugs/fleet/old-etcd-members-elect-a-second-planner.md): partly fixed.
- [A safe domain "may have been lost" when libvirtd was not heard](bugs/fleet/unheard-libvirtd-makes-a-false-loss.md): partly fixed.
- [A late order of postcopy reached the domain's next move](bugs/libvirt/late-order-reaches-the-next-move.md): partly fixed.
- [A paused domain without a dirty log is refused](bugs/libvirt/paused-domain-needs-a-dirty-log.md): partly fixed.
- [libvirt gives a shared image back to root if it has not ended the source itself](bugs/libvirt/shared-image-given-back-to-root.md): partly fixed.
- [Over ssh, libvirt lost the reason for a refusal](bugs/libvirt/ssh-loses-the-reason.md): partly fixed.
- [The mark of another file refuses the only copy](bugs/ownership/another-files-mark-refuses.md): partly fixed.
- [A boot on the image below a snapshot leaves the paused copy fresh](bugs/ownership/boot-below-a-snapshot.md): partly fixed.
- [A resume that fails once lets a boot in, and the VM runs twice](bugs/ownership/failed-resume-lets-a-boot-in.md): partly fixed.
- [A destination that never ran marks one disk, and the only copy is refused](bugs/ownership/half-a-mark.md): partly fixed.
- [A host boots a VM though another would have said that it runs](bugs/ownership/host-has-no-lead.md): partly fixed.
- [A state that the mark no longer names runs](bugs/ownership/mark-forgets-a-state.md): partly fixed.
- [QEMU's own stream makes a stale copy fresh](bugs/ownership/qemus-stream-makes-a-copy-fresh.md): partly fixed.
- [The records of departures missed what the last release had done](bugs/ownership/records-missed-the-last-releases-moves.md): partly fixed.
- [A restarted destination lets its source resume before it has heard of a boot](bugs/ownership/refusal-came-before-a-vmm-attached.md): partly fixed.
- [A boot that the fence refuses has already written the running VM's disk](bugs/ownership/refused-boot-writes-the-disk.md): partly fixed.
- [`retry` runs a stale copy where the VM was booted and shut down again](bugs/ownership/retry-missed-a-boot.md): partly fixed.
- [A QEMU whose guest stands still has no fence](bugs/ownership/stopped-qemu-has-no-fence.md): partly fixed.
- [A lock that the storage has dropped is never taken again](bugs/ownership/storage-drops-the-lock.md): partly fixed.
- [A boot is left to a fence that cannot refuse it](bugs/ownership/unfenced-vm-is-recorded-as-fenced.md): partly fixed.
- [A fence that the hosts do not share is listed as one](bugs/ownership/unshared-fence-passes-for-one.md): partly fixed.
- [A VM was lost whose source's VMM died in a resume that had not started it](bugs/ownership/vmm-died-in-its-resume.md): partly fixed.
- [A paused copy runs on a disk that was written without a mark](bugs/ownership/writer-leaves-no-mark.md): partly fixed.
- [A guest was moved onto a base that differs between the samples](bugs/qemu/base-differs-between-the-samples.md): partly fixed.
- [A domain whose config drive was made anew could never move](bugs/qemu/config-drive-made-anew.md): partly fixed.
- [The vCPUs' vendor, address bits and enlightenments were not compared](bugs/qemu/cpu-settings-were-not-compared.md): partly fixed.
- [A base with the same data kept a VM on its host](bugs/qemu/identical-base-is-refused.md): partly fixed.
- [A VM was moved onto another volume of the same size](bugs/qemu/moved-onto-another-volume.md): partly fixed.
- [No alert fired for a lost VM whose source said `unknown`](bugs/reporting/no-alert-for-an-unknown-ending.md): partly fixed.
- [An agent that starts without a move's record forgets its ending](bugs/reporting/start-without-a-record-forgets-an-ending.md): partly fixed.
- [An order said "stays at the source" of a domain that moved or was lost](bugs/reporting/unanswered-libvirtd-meant-no.md): partly fixed.
- [A VMM that kept its memory's file busy as it attached froze the agent](bugs/security/attaching-vmm-froze-the-agent.md): partly fixed.
- [A VMM that punched holes in its ledger delayed the faults of other VMs](bugs/security/holes-in-a-ledger-delay-others.md): partly fixed.
- [A hostile host can put off another's reboot](bugs/security/hostile-host-puts-off-a-reboot.md): partly fixed.
- [Any local user could keep a host from being rebooted](bugs/security/local-user-blocks-a-reboot.md): partly fixed.
- [The judges excused too much, and blamed wrongly](bugs/tests/judges-excused-too-much.md): partly fixed.
- [No random check troubled the fence, restarted a VMM or powered a guest off](bugs/tests/random-checks-missed-the-worst-bugs.md): partly fixed.
- [One poisoned page killed the source's agent, and every agent after it](bugs/transfer/a-poisoned-page-killed-every-agent.md): partly fixed.
- [On real processes a fault can find more bulk ahead of it than the bound](bugs/transfer/bulk-ahead-on-real-processes.md): partly fixed.
- [With many vCPUs, the p99 of faults is over 5 ms](bugs/transfer/faults-over-5-ms.md): partly fixed.
- [On a path of over 200 ms, healthy lanes were given up again and again](bugs/transfer/long-path-loses-its-lanes.md): partly fixed.
- [Several sources on a link that has slowed down put too much bulk ahead of a fault](bugs/transfer/several-sources-on-a-slowed-link.md): partly fixed.

All bugs, by area: [fleet](bugs/fleet/README.md) (135), [libvirt](bugs/libvirt/README.md) (67), [ownership](bugs/ownership/README.md) (153), [qemu](bugs/qemu/README.md) (87), [reporting](bugs/reporting/README.md) (69), [security](bugs/security/README.md) (31), [service](bugs/service/README.md) (50), [tests](bugs/tests/README.md) (26), [transfer](bugs/transfer/README.md) (58).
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
