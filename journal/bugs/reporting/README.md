# Bugs: reporting

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [No alert fired for a lost VM whose source said `unknown`](no-alert-for-an-unknown-ending.md) | partly fixed |
| [An agent that starts without a move's record forgets its ending](start-without-a-record-forgets-an-ending.md) | partly fixed |
| [An order said "stays at the source" of a domain that moved or was lost](unanswered-libvirtd-meant-no.md) | partly fixed |
| [An audit of over ten seconds spoiled `explain` on both hosts](a-long-audit-spoiled-explain.md) | fixed |
| [`abandon` was accepted, and the move still waited for it](abandon-raced-the-attempts-record.md) | fixed |
| [After a restart, an order was judged only when somebody next asked](adopted-order-was-judged-late.md) | fixed |
| [The advice on too few huge pages named the wrong cause](advice-on-huge-pages-named-the-wrong-pool.md) | fixed |
| [A rollout counted a move as failed, or not at all, though its VM had arrived](arrived-move-counted-as-failed.md) | fixed |
| [After a `retry` or a restart, the blackout is too short or laid on the wrong step](blackout-after-a-retry.md) | fixed |
| [`PageferryBlackoutLong` missed or misfired across a restart of the agent](blackout-alert-across-a-restart.md) | fixed |
| [Under libvirt the status gave three times the true blackout](blackout-counted-from-the-order.md) | fixed |
| [A blackout was too short, or passes too few, after crashes near the pause](blackout-short-after-a-crash.md) | fixed |
| [A blackout was shown without the time that the resume took](blackout-without-the-resume.md) | fixed |
| [A cancelled move became `unknown` if the domain was then saved or shut down](cancel-became-unknown.md) | fixed |
| [Status said that others kept the link full, which it cannot know](contended-was-said-as-a-fact.md) | fixed |
| [`explain` could not tell that a fault had waited for a cut link](cut-unexplained.md) | fixed |
| [A VM whose VMM died while paused was said to run on](dead-vm-said-to-run-on.md) | fixed |
| [A domain that had just left was said to be back](departed-domain-was-said-to-be-back.md) | fixed |
| [A lost domain was recorded as moved](destroyed-domain-was-called-moved.md) | fixed |
| [A dry run promises a move that the waiting VMM refuses](dry-run-does-not-ask-the-waiting-vmm.md) | fixed |
| [A dry run promised a move that its deadline failed](dry-run-ignored-the-deadline.md) | fixed |
| [A dry run foretold postcopy for vhost-user, and called a running VM "still arriving"](dry-run-misjudged-managed-vms.md) | fixed |
| [A dry run of a drain missed a VMM that was not attached](dry-run-misses-a-vmm.md) | fixed |
| [A dry run says that a VM would move which is still paused](dry-run-of-a-paused-vm.md) | fixed |
| [A dry run took its own wait for a core for the round trip](dry-run-timed-its-own-wait-for-a-core.md) | fixed |
| [A VMM that was killed in precopy "ran on at the source"](dying-vmm-said-to-run-on.md) | fixed |
| [An ended move said for ever that it waited for the disk](ended-move-waited-for-the-disk.md) | fixed |
| [A watch never ended if the agent came back without the VMM](endless-watch.md) | fixed |
| [`explain` advised options that a domain refuses](explain-advised-options-that-domains-refuse.md) | fixed |
| [After a full disk, `explain` lacked its own half and said that nothing was missing](explain-after-a-full-disk.md) | fixed |
| [`explain` blamed the destination for a stall at the source](explain-blames-the-wrong-host.md) | fixed |
| [`explain` hid a wait in line, or blamed the cores for it](explain-hid-a-wait-in-line.md) | fixed |
| [`explain` said that nothing was missing when a restart had lost its half](explain-hid-that-it-lacked-its-half.md) | fixed |
| [A domain that QEMU's own postcopy had lost was said to run on](failed-postcopy-was-called-failed.md) | fixed |
| [A `retry` that failed at once did not always say why](failed-retry-names-a-closed-lane.md) | fixed |
| [A failed try was rewritten as completed, "with TLS"](failed-try-was-called-completed.md) | fixed |
| [A move that had failed in the blackout became `unknown` if the guest then powered off](failure-in-the-blackout-became-unknown.md) | fixed |
| [`explain` said that it lacked steps, because the round trip had shrunk](false-gap-from-an-old-round-trip.md) | fixed |
| [A count of passes, or a move's progress, fell to 0 after a restart](figures-fall-after-a-restart.md) | fixed |
| [The destination's first answer could erase why a move had failed](first-answer-erased-a-reason.md) | fixed |
| [A name stood for an older move once the latest was forgotten](forgotten-move-uncovered-an-older.md) | fixed |
| [A host with a long history forgot its newest moves](full-history-forgets-the-newest.md) | fixed |
| [`pageferry_migrations_total` counts a move twice, or never](move-counts-twice-or-never.md) | fixed |
| [`PageferryCellWithoutPlanner` was silent when all planners were down](no-alert-for-a-cell-of-dead-planners.md) | fixed |
| [No alert fired for a VM that its move left paused](no-alert-for-a-vm-left-paused.md) | fixed |
| [No alert fired for a domain that QEMU's own migration froze or lost](no-alert-for-qemus-own-moves.md) | fixed |
| [An old disk called a running VM STILL PAUSED, for good](old-disk-called-a-running-vm-paused.md) | fixed |
| [Only one end of a move that stood still said what it waited for](one-end-did-not-say-what-it-waited-for.md) | fixed |
| [One move has several blackouts](one-move-has-several-blackouts.md) | fixed |
| [An ordered move fell back from `precopy` to `prepare`](ordered-move-fell-back-to-prepare.md) | fixed |
| [A host that was drained in time was overdue once it was powered off](overdue-after-the-fact.md) | fixed |
| [A failed offer with postcopy left libvirt a job that never ended](postcopy-told-too-early.md) | fixed |
| [A test wanted some postcopy of a domain that could arrive without any](postcopy-was-over-before-the-resume.md) | fixed |
| [A guest that powered off after a cancelled pause was called lost](power-off-after-a-cancel-was-called-lost.md) | fixed |
| [A VM that was shut down just before its move was called lost](power-off-before-a-move-was-called-lost.md) | fixed |
| [A guest that powered off from the pause on was called lost](power-off-in-postcopy-is-called-lost.md) | fixed |
| [A VM that its tenant powered off in precopy was called lost](power-off-in-precopy-was-called-lost.md) | fixed |
| [A destination's progress fell to 0 on a `retry`](progress-falls-on-a-retry.md) | fixed |
| [The reasons for "no fence" misled, and a local disk got no warning](reasons-for-no-fence-misled.md) | fixed |
| [A destination waits for ever for a `retry` on a source that has rebooted](rebooted-source-said-to-keep-a-vm.md) | fixed |
| [A restarted agent listed no VM while one ran](restarted-agent-listed-no-vms.md) | fixed |
| [A scrape from another machine was cut short](scrape-cut-short.md) | fixed |
| [A second attempt's progress began below the first's, after a bad disk](second-attempt-began-below-the-first.md) | fixed |
| [In a shutdown, a source called a move failed that then completed](shutdown-failed-a-running-move.md) | fixed |
| [A stale move hid the VM's latest, and could be taken over beside it](stale-move-hid-the-latest.md) | fixed |
| [A managed move whose VMM was only stalled was said to have ended](stalled-vmm-said-to-have-ended.md) | fixed |
| [Status was false for a move that waited its turn](status-of-a-move-in-line.md) | fixed |
| [`status VM` is refused once a VM that stayed has exited](status-of-a-name-is-refused.md) | fixed |
| [Status gave a pace and a time left that it could not know](status-promised-an-end.md) | fixed |
| [A VMM's text was read as an ending](text-of-a-vmm-read-as-an-ending.md) | fixed |
| [The audit vouched for what it had not read](the-audit-vouched-for-what-it-had-not-read.md) | fixed |
| [A destination's time in postcopy was negative](time-in-postcopy-was-negative.md) | fixed |
| [The time left jumps after a restart of the agent](time-left-jumps-after-a-restart.md) | fixed |
| [The command exited with 0 when its output could not be written](unwritten-output.md) | fixed |
| [`cancel` says that a VM stays at the source, which it has left](vm-said-to-stay-that-had-left.md) | fixed |
| [`status` calls a sound agent out of reach while the VMM here reads a base](vmm-at-work-called-an-outage.md) | fixed |
| [A watch without a planner outlasted both `--patience` and `--deadline`](watch-outlasts-its-patience.md) | fixed |
| [The wire's page said that a VM with a manager gets no second attempt](wire-page-denied-second-attempts.md) | fixed |
