# What became of the bugs that were known at 17adea34

Before the round of fixes, a reader listed every failure that the journal and the documents admitted, and those that [the held-back work](../decisions/held-back-work.md) had met.
This is a verdict on each, by reading its page, and by looking for its cure or its test in the sources. Nothing was run for it, unless a row says so. Entries with one cause share a row.

What is *listed*, and what is left of one that is *partly mended*, is in [the known issues](../../docs/known-issues.md). The testers' later finds are in [the tables of bugs](../README.md).

## Loss, or runs twice
| what was known | verdict | where |
| --- | --- | --- |
| A supervisor restarts the VMM of a VM that has moved away | Partly mended | [one record of a departure](../decisions/one-record-of-a-departure.md). Left: a cold boot elsewhere, a domain, and a reboot with a bad disk |
| One silent answer erases where a VM went; so do a reboot, ten minutes or a namesake | Mended | [restart after the handover](../bugs/ownership/restart-after-the-handover.md); `test_silence_is_no_denial` |
| The first host boots a VM that has moved on to a third | Mended | [restart after the handover](../bugs/ownership/restart-after-the-handover.md); `test_no_boot_once_the_vm_has_moved_on` |
| A restarted destination denies that the VM runs there | Mended | [one record of a departure](../decisions/one-record-of-a-departure.md), [slow disk hides a running vm](../bugs/ownership/slow-disk-hides-a-running-vm.md) |
| A boot after a cold boot on an earlier host gets in; a running VMM is turned away; a namesake refuses a boot | Partly mended | `test_no_boot_after_a_cold_boot_on_an_earlier_host`, `test_a_vmm_that_has_booted_unasked_is_listed_all_the_same`. The third is on purpose: [one record of a departure](../decisions/one-record-of-a-departure.md) |
| A boot that neither host sees, while a paused move is open | No fix is possible | Without shared storage: [retry missed a boot](../bugs/ownership/retry-missed-a-boot.md). It is listed |
| The fence fails open, or is absent though it is shown | Partly mended | [storage error opens the fence](../bugs/ownership/storage-error-opens-the-fence.md), [shareable image has no lock](../bugs/ownership/shareable-image-has-no-lock.md). Left: storage that is not shared, and a state that the mark no longer names |
| A writer that leaves no mark | Listed | [writer leaves no mark](../bugs/ownership/writer-leaves-no-mark.md). Mended for a new image: [fence stays on the former image](../bugs/ownership/fence-stays-on-the-former-image.md) |
| A wrong `take-over`, `take-back` or `retry` runs a stale copy | No fix is possible | Without a fence, only the operator knows: [former destination takes over](../bugs/ownership/former-destination-takes-over.md). It is listed |
| A restarted destination lets its source resume beside a stalled boot | Partly mended | [refusal came before a vmm attached](../bugs/ownership/refusal-came-before-a-vmm-attached.md). Left: the released library |
| Five smaller ways to a second copy | Partly mended | [boot at a failed destination](../bugs/ownership/boot-at-a-failed-destination.md), [failed launch bars a boot](../bugs/ownership/failed-launch-bars-a-boot.md). Left: a managed arrival, a debugger, and a command behind Nova's back |
| After the handover, the death of either host loses the VM | No fix is possible | That is postcopy. Its edges are listed: [vmm died in its resume](../bugs/ownership/vmm-died-in-its-resume.md) |
| An orderly shutdown goes ahead in postcopy | Partly mended | [shutdown calls the wrong socket](../bugs/service/shutdown-calls-the-wrong-socket.md). Left: after 25 minutes, and QEMU's own migration |
| Two monitor commands lose a domain that moves paused | Mended | [capabilities by the monitor lose a paused domain](../bugs/libvirt/capabilities-by-the-monitor-lose-a-paused-domain.md) |
| A sound only copy is refused as stale | Partly mended | [namesake that has gone loses a domain](../bugs/libvirt/namesake-that-has-gone-loses-a-domain.md), [old disk refused a take over](../bugs/ownership/old-disk-refused-a-take-over.md), [half a mark](../bugs/ownership/half-a-mark.md). Left: a namesake that moves by pageferry |
| A reboot is granted over a VM that the fleet cannot see | Partly mended | [reboot over a foreign vm](../bugs/fleet/reboot-over-a-foreign-vm.md). Left: one that /proc does not show |
| A confirmed cordon is lost when etcd and the witnesses all come back old | No fix is possible | [lost change unnoticed by a later planner](../bugs/fleet/lost-change-unnoticed-by-a-later-planner.md). It is listed |
| The packaged mover moves an instance behind Nova's back | Mended | [packaged mover moved novas instances](../bugs/libvirt/packaged-mover-moved-novas-instances.md) |

## Harm to a guest
| what was known | verdict | where |
| --- | --- | --- |
| A dirty log that misses a write corrupts the VM | Listed | [dirty log believed for any device](../bugs/qemu/dirty-log-believed-for-any-device.md) |
| An e1000e does not log its checksums | Mended | [e1000e checksums not logged](../bugs/qemu/e1000e-checksums-not-logged.md) |
| A VM is moved to a CPU that it cannot use | Partly mended | [cpu settings were not compared](../bugs/qemu/cpu-settings-were-not-compared.md). Left: the released adapter |
| A stopped QEMU writes memory after the save | Mended | [stopped qemu wrote memory](../bugs/qemu/stopped-qemu-wrote-memory.md), [smartcard wrote memory after the save](../bugs/qemu/smartcard-wrote-memory-after-the-save.md) |
| A guest loses an interrupt in the pause | Partly mended | [late io thread lost an interrupt](../bugs/qemu/late-io-thread-lost-an-interrupt.md). Left: the storm's guest that once slept on, among the unexplained hangs |
| A guest stays paused until an operator acts | Partly mended | [yank cut the adapters monitor](../bugs/qemu/yank-cut-the-adapters-monitor.md), [refused cont was forgotten](../bugs/libvirt/refused-cont-was-forgotten.md). Left: where no host can know that the VM has not run |
| Page lending ends the VMM, or holds the move | Partly mended | [lending can leave a hole](../bugs/transfer/lending-can-leave-a-hole.md), [failed calls aborted](../bugs/service/failed-calls-aborted.md) |
| `adopt` restarts libvirtd under a move, and leaves things undone | Partly mended | [adopting a host in use](../bugs/service/adopting-a-host-in-use.md). Left: a move that begins just then |
| `check` misses that Nova's cores have changed | Listed | [adopting a host](../decisions/adopting-a-host.md) |
| Memory that a move takes is not reserved or charged | Listed | [preallocated memory arrives thin](../bugs/libvirt/preallocated-memory-arrives-thin.md), [suspicions on security](suspicions-on-security.md) |
| An expired certificate or a stepped clock freezes a cut postcopy | Partly mended | [expired certificate froze a postcopy](../bugs/transfer/expired-certificate-froze-a-postcopy.md). Left: an agent that restarts |
| A kept domain is brought back on the wrong disks | Listed | [the guide](../../docs/recovery.md#trying-again). Not attempted |
| A short postcopy leaves Nova's instance in `ERROR` | Listed | [asking nova for postcopy](../decisions/asking-nova-for-postcopy.md). The race is Nova's |

## Wrong answers
| what was known | verdict | where |
| --- | --- | --- |
| An order says that a domain runs on at its source, when it has moved or is lost, and a drain exits with 0 | Partly mended | [unanswered libvirtd meant no](../bugs/reporting/unanswered-libvirtd-meant-no.md), [drain missed qemus own move](../bugs/fleet/drain-missed-qemus-own-move.md). Left: a paused domain of another emulator |
| A clean power-off from the pause on is called lost | Partly mended | [power off in postcopy is called lost](../bugs/reporting/power-off-in-postcopy-is-called-lost.md). Left: a QEMU that is told to exit |
| A drain takes a namesake for the VM that it lost | Partly mended | [namesake passes for an unheard move](../bugs/fleet/namesake-passes-for-an-unheard-move.md). Left: the released agent |
| A drain moves a domain that its first try left paused | Mended | [stalled libvirtd let a paused domain move](../bugs/libvirt/stalled-libvirtd-let-a-paused-domain-move.md) |
| A safe VM "may have been lost" | Partly mended | [unheard libvirtd makes a false loss](../bugs/fleet/unheard-libvirtd-makes-a-false-loss.md), [restored cancel called a loss](../bugs/fleet/restored-cancel-called-a-loss.md) |
| A real loss is called `unknown`, and endings are forgotten | Partly mended | [no alert for an unknown ending](../bugs/reporting/no-alert-for-an-unknown-ending.md), [start without a record forgets an ending](../bugs/reporting/start-without-a-record-forgets-an-ending.md). A source that has sent everything cannot know |
| Lists and dry runs promise domains that cannot move | Partly mended | [dry run promises a refused domain](../bugs/fleet/dry-run-promises-a-refused-domain.md). Left: those that libvirt refuses |
| `check` calls a host ready that cannot move VMs | Listed | [check knew only the files](../bugs/service/check-knew-only-the-files.md) |
| Errors and `explain` name the wrong cause | Partly mended | [advice on huge pages named the wrong pool](../bugs/reporting/advice-on-huge-pages-named-the-wrong-pool.md), [explain advised options that domains refuse](../bugs/reporting/explain-advised-options-that-domains-refuse.md). Left: the blackout of a VM that stays |
| `explain` misses steps when none are missing | Mended | `MissesNoStepsWhereOnlyTheEdgesOfTheBlackoutAreUncertain`; [held back work](../decisions/held-back-work.md) |

## Crashes and hangs
| what was known | verdict | where |
| --- | --- | --- |
| A VMM stalls the agent by a lock of the kernel's | Listed | [attaching vmm froze the agent](../bugs/security/attaching-vmm-froze-the-agent.md) |
| Six hangs that were seen and never explained | Listed | [promises checked](promises-checked.md), [suspicions](suspicions.md), [libvirt evidence](libvirt-evidence.md), [one queue](../decisions/one-queue.md). Two have seeds, and each was played six times on 83201aee, on two cores of a busy machine. Neither hung: chaos over packets 7002, and the agents' history 653458595 with 161 moves, though that seed now draws other faults too. The causes stay unknown |
| A move's record waits for `abandon` | Listed | [record waits for abandon](../bugs/fleet/record-waits-for-abandon.md) |
| An agent or a VMM aborts on a rare error | Partly mended | [failed calls aborted](../bugs/service/failed-calls-aborted.md). Left: [a poisoned page killed every agent](../bugs/transfer/a-poisoned-page-killed-every-agent.md), in a ledger |

## Security
| what was known | verdict | where |
| --- | --- | --- |
| A hostile host of the CA reads, takes or doubles VMs | Not defended | [the threat model](../../docs/security.md#not-defended). The default is now safe: [no sources meant any host](../bugs/security/no-sources-meant-any-host.md) |
| Under libvirt, memory and disks travel in the clear | Not defended | [the threat model](../../docs/security.md#not-defended). Memory no longer does unasked: [cleartext for what is unsupported](../bugs/security/cleartext-for-what-is-unsupported.md) |
| One tenant's VMM reaches another's VM | Not defended | [the threat model](../../docs/security.md#not-defended) |
| Floods of the planner and of metrics, and other lesser holes | Not defended | [the threat model](../../docs/security.md#not-defended) |
| A VMM delays others' faults through its ledger | Partly mended | [holes in a ledger delay others](../bugs/security/holes-in-a-ledger-delay-others.md). Left: while an agent restarts |
| A local user keeps a host from its reboot | Listed | [local user blocks a reboot](../bugs/security/local-user-blocks-a-reboot.md) |
| A hostile host puts off another's reboot | Partly mended | [hostile host puts off a reboot](../bugs/security/hostile-host-puts-off-a-reboot.md). Left: a minute for each move |

## Other promises
| what was known | verdict | where |
| --- | --- | --- |
| The p99 of faults is far over 5 ms | Listed | [faults over 5 ms](../bugs/transfer/faults-over-5-ms.md). Its cures are speed work |
| A fault waits behind more bulk than the bound | Listed | [bulk ahead on real processes](../bugs/transfer/bulk-ahead-on-real-processes.md) |
| The same with several sources on a slowed link | Partly mended | [several sources on a slowed link](../bugs/transfer/several-sources-on-a-slowed-link.md) |
| A default rollout pauses on a large database | Listed | It follows from [faults over 5 ms](../bugs/transfer/faults-over-5-ms.md). Not attempted |
| Short of cores, sound lanes are dropped; a lane reads without sending | Mended | [sound lanes dropped on full cores](../bugs/transfer/sound-lanes-dropped-on-full-cores.md); `kFramesPerTurn` |
| Short of cores, a move takes five times as long, and the API is slow | Listed | [short of cores](../decisions/short-of-cores.md) |
| Domains that QEMU alone can move are stranded | Partly mended | [domain of an odd size was stranded](../bugs/libvirt/domain-of-an-odd-size-was-stranded.md). The others stay on purpose |
| A host with several addresses or names is not reached | Mended | [hosts with several addresses or names](../bugs/service/hosts-with-several-addresses-or-names.md) |
| Faults on 1 GiB pages, and QEMU's pause with 255 vCPUs, take too long | Listed | [storms under qemu](storms-under-qemu.md). Not attempted |
| On a long path a cut is noticed late | No fix is possible | [long path loses its lanes](../bugs/transfer/long-path-loses-its-lanes.md). It is listed |
| Moves fail or wait needlessly | Listed | [short cut failed a move](../bugs/transfer/short-cut-failed-a-move.md), [lane that stays down](../bugs/transfer/lane-that-stays-down.md). Not attempted |
| Untrue or missing sentences of the documents | Mended | Those on a kept VM, a second copy, priority, the agent's cgroup and a wrong clock |

## The project's own checks
These harm no user, so the known issues have one line for them all.

| what was known | verdict | where |
| --- | --- | --- |
| Tests fail by chance | Partly mended | [one queue](../decisions/one-queue.md), [true gap failed a test of explain](../bugs/tests/true-gap-failed-a-test-of-explain.md). The cures have not met a starved machine. The simulator's two runs that failed there, of `packets` from 17923027 and `sources` from 901078368, pass on 83201aee |
| The lab's full disk had room; a half-written block failed a test; a test lacked its own cores; mounts outlived `mmdebstrap`; `job()` raised at a destination | Mended | [held back work](../decisions/held-back-work.md) |
| Unnamed races in tests, and unnamed bugs of a lost branch | Unknown | That branch has not survived: [held back work](../decisions/held-back-work.md) |
| QEMU 7.2 never exits | Mended | [command keeps qemu from exiting](../bugs/qemu/command-keeps-qemu-from-exiting.md) |
| One test of a hostile tenant asserts a p99 | Listed | Unchanged. It has its own cores |
| QEMU 10 refuses the lab's certificate for `--tls` | Listed | Unchanged, in `set_up_migration_tls` |
| Upgrades were tested only from an older release | Mended | [one release back](../decisions/one-release-back.md) |
| The simulator's costs are too low, and it lacks stalling hosts | Listed | It belongs to [held back work](../decisions/held-back-work.md) |
| No random check troubled the fence, restarted a VMM or powered a guest off | Partly mended | [random checks missed the worst bugs](../bugs/tests/random-checks-missed-the-worst-bugs.md) |
| No passing test asserts the promised latency | Listed | The promise is missed: [faults over 5 ms](../bugs/transfer/faults-over-5-ms.md) |
| Expected failures could hide a change | Mended | Each accepts one assertion, in [known.py](../../tests/support/known.py) |
| Judges excused too much, or blamed wrongly | Partly mended | [judges excused too much](../bugs/tests/judges-excused-too-much.md) |
| Much was never tried, such as a Linux guest under KVM, a real link, NFS, AppArmor or a real Nova | Listed | Since tried: GlusterFS, in [glusterfs serves an old mark](../bugs/ownership/glusterfs-serves-an-old-mark.md) |
