# Bugs: service

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A domain whose private memory was shared cannot move to a host of b1b81e6d](no-move-to-b1b81e6d-with-shared-memory.md) | open |
| [A restart of an agent whose disk hangs freezes its VMs in postcopy](restart-on-a-hung-disk.md) | open |
| [A step of the upgrade from b1b81e6d stranded running domains](deleting-the-cleartext-files-too-early.md) | partly fixed |
| [`adopt`, and removing the package, destroyed a site's own wrapper for QEMU](adopt-destroyed-a-sites-wrapper.md) | fixed |
| [An adopted host refused a QEMU that libvirt had not started](adopted-host-refused-a-scripts-qemu.md) | fixed |
| [`adopt` ended migrations, and left two things undone](adopting-a-host-in-use.md) | fixed |
| [A VMM that held its file's lock kept the agent from being replaced](agent-cannot-be-killed.md) | fixed |
| [One build of the agent did not load](agent-did-not-load.md) | fixed |
| [An agent would not stop after a `retry --to` had completed](agent-hangs-after-a-detour.md) | fixed |
| [An agent that was short of processes did not stop on SIGTERM](agent-short-of-processes-did-not-stop.md) | fixed |
| [A user that could not be looked up stopped the agent for good](agent-stopped-for-good.md) | fixed |
| [A restarted agent waited for dead VMMs, and would not stop](agent-waited-for-dead-vmms.md) | fixed |
| [`pageferry_attach()` just after `pageferry_detach()` is refused at times](attach-just-after-a-detach-is-refused.md) | fixed |
| [A cancel during the launch left a named file's huge pages reserved](cancelled-launch-keeps-huge-pages.md) | fixed |
| [`check` said "ready" where no domain could attach](check-did-not-try-qemu.md) | fixed |
| [`check` said "ready" of a host whose agent could move nothing](check-knew-only-the-files.md) | fixed |
| [`check` gave ten years to a certificate that expired tomorrow](check-missed-an-expiry.md) | fixed |
| [`check` said "ready" of a host that could take no VM](check-tried-only-as-root.md) | fixed |
| [An edited `move-domain` stopped the upgrade](edited-move-domain-stopped-an-upgrade.md) | fixed |
| [An empty or zero value meant something wider](empty-values-meant-something-wider.md) | fixed |
| [Every package called itself 0.1.0](every-package-had-one-version.md) | fixed |
| [A failed `mprotect` ended the agent, and a failed `madvise` a VMM that was lent pages](failed-calls-aborted.md) | fixed |
| [A move failed to a host that has several addresses or names](hosts-with-several-addresses-or-names.md) | fixed |
| [A keeper ran on cores that were set aside for guests](keeper-left-the-agents-cores.md) | fixed |
| [A shutdown lost an arriving domain if libvirt was installed after the agent](late-libvirt-is-not-waited-for.md) | fixed |
| [A cancel during the launch left a VMM behind](launched-vmm-left-behind.md) | fixed |
| [A launched VMM was shut out once its launcher had exited](launched-vmm-shut-out.md) | fixed |
| [A VMM could make the agent wait in `close`](lingering-sockets.md) | fixed |
| [`load` was called after `pageferry_detach()` had returned](load-after-a-detach.md) | fixed |
| [Very long lines crashed `adopt` and `--check-config`](long-lines-crashed-adopt.md) | fixed |
| [A VM was sent to a host that was shutting down, and died with it](move-begins-during-a-shutdown.md) | fixed |
| [A name server that did not answer kept an agent from stopping](name-server-held-a-restart-up.md) | fixed |
| [A restart with a new `link.listen` can find its port still in use](new-address-is-still-in-use.md) | fixed |
| [A VM could not come back while its old host audited it](no-move-back-during-the-audit.md) | fixed |
| [`pageferry migrate` named a host to which the domain had not gone](order-named-the-wrong-host.md) | fixed |
| [Orders that came together passed the limit of 32 moves](orders-together-passed-the-limit.md) | fixed |
| [The upgrade of a planner stopped at dpkg's question](planner-upgrade-stopped-at-a-question.md) | fixed |
| [A manager was told REFUSED, and the same order then began](refused-order-began.md) | fixed |
| [A reload passed settings with which the agent could not start](reload-passed-a-port-that-was-taken.md) | fixed |
| [An `uncordon` whose answer was lost ended another operator's later cordon](retried-order-obeyed-twice.md) | fixed |
| [A rollback kept the newer move-domain, which destroyed a paused domain](rollback-kept-the-newer-move-domain.md) | fixed |
| [A move just after a cancel launched a second QEMU beside the first](second-launch-beside-the-first.md) | fixed |
| [A second order said that a domain runs on at the source, while it ran elsewhere](second-order-after-unknown.md) | fixed |
| [Two agents could share a `state_dir`](shared-state-dir.md) | fixed |
| [A shutdown does not find a socket whose key is quoted](shutdown-calls-the-wrong-socket.md) | fixed |
| [A shutdown goes ahead in postcopy once ten agents have failed to start](shutdown-gives-up-on-the-agent.md) | fixed |
| [An orderly shutdown did not wait for postcopy](shutdown-in-postcopy.md) | fixed |
| [An orderly shutdown killed a domain in postcopy](shutdown-killed-an-arriving-domain.md) | fixed |
| [A shutdown missed a postcopy that only a stalled VMM knew of](shutdown-misses-a-stalled-vmm.md) | fixed |
| [Configurations, certificates and etcd as sites have them got the wrong complaint, or none](site-setups-named-the-wrong-fault.md) | fixed |
| [After five cancels, a host turned the VM away](start-limit-of-incoming-vms.md) | fixed |
| [Under strict overcommit, a file that shrank killed the agent](strict-overcommit.md) | fixed |
| [A throttle's `lift` was called while the VM was paused](throttle-is-lifted-in-the-pause.md) | fixed |
| [`adopt --undo` left libvirtd unable to start](undo-broke-qemu-conf.md) | fixed |
| [`adopt --undo` shut out a domain that started meanwhile](undo-shut-a-starting-domain-out.md) | fixed |
| [The guard against other ledgers passed when the agent did not answer](upgrade-guard-failed-open.md) | fixed |
| [An upgrade after a failed move shut a running VM out](upgrade-shut-a-running-vm-out.md) | fixed |
| [Upgrading the agent first, as the guide says, un-adopted the host](upgrading-the-agent-first-unadopts.md) | fixed |
