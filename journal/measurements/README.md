# Measurements and checks

Each is of the commit that it names. [docs/performance.md](../../docs/performance.md) has the current figures.

- [where-the-time-goes](where-the-time-goes.md): a fault, a move and a rollout at full size, each beside its limit.
- [one-commits-figures](one-commits-figures.md): every scenario on fa98b1fa, beside the release and QEMU 10, with each must that is met or missed.
- [known-bugs-of-17adea34](known-bugs-of-17adea34.md): a verdict on each bug that was known before the round of fixes.
- [delta-trial](delta-trial.md): deltas on the memory of PostgreSQL and MariaDB: sizes, tags, a rolling search and compression, and a review of the cryptography.
- [blackout](blackout.md): where the downtime goes, step by step.
- [blackout-after-the-cures](blackout-after-the-cures.md): what the cures of the fence, the switchover and the disks add to the blackout.
- [libvirt-evidence](libvirt-evidence.md): what chaos on real libvirtds found, how soon it finds known defects, and a move without postcopy against QEMU's own.
- [fleet-evidence](fleet-evidence.md): draining 8,000 simulated hosts, and 20 real agents under faults.
- [fence-attacked](fence-attacked.md): an independent test of the fence and of the guards on boots.
- [audit](audit.md): what independent audits found, and their verdict on each change to a test.
- [tests-since-7d03e6b5](tests-since-7d03e6b5.md): a model's verdict on each change to an older test, and on the queue of checks.
- [suspicions](suspicions.md): what was suspected of QEMU, the library and the launcher by reading alone, and what came of it.
- [suspicions-on-security](suspicions-on-security.md): the same for security, and for what is not defended.
- [promises-checked](promises-checked.md): the saved list of promises, and what each check of them found.
- [promises-under-failure](promises-under-failure.md): the check since b1b81e6d, with storms, turns, RBD, fallbacks and mixed releases, and every alarm's cause.
- [narrowed-promises](narrowed-promises.md): where the documents promise less than the brief, and why.
- [flaky-tests](flaky-tests.md): tests that failed now and then, and the bugs behind them.
- [roofline](roofline.md): cycles a byte for each stage, beside the machine's limits and QEMU's multifd.
- [what-the-guest-sees-beyond-the-agent](what-the-guest-sees-beyond-the-agent.md): a fault of 121 ms where the agent knew of 42 is the vCPU's wait for a core.
- [six-more-storms](six-more-storms.md): six storms that nothing was tuned for, each beside its floor.
- [pause-under-qemu](pause-under-qemu.md): the pause against QEMU's own postcopy, by vCPUs, disks and size.
- [nova-evidence](nova-evidence.md): a rollout and moves under faults on a real OpenStack.
- [storms-under-qemu](storms-under-qemu.md): storms of faults on real KVM vCPUs, beside QEMU's own postcopy.
- [first-scorecard](first-scorecard.md): every scenario on one commit, with the explained cause of each miss.
- [against-the-release](against-the-release.md): aac25920 in turn with 7d03e6b5: every run, each must, and what our own TLS records save.
- [earlier-figures](earlier-figures.md): the first runs with a dirty log, three sources, and the aims that 85b3b1e missed.
- [qemu-comparison](qemu-comparison.md): against QEMU's own postcopy, and where that wins.
- [other-workloads](other-workloads.md): 32 workloads that nothing was tuned for, and the stalls that they showed.
- [kernel-queue-size-and-cost](kernel-queue-size-and-cost.md): a real kernel queue, slow links, large VMs and CPU cost.
- [missed-limits](missed-limits.md): the goals that were missed, and what stood in the way.
- [cost-of-the-cures](cost-of-the-cures.md): what the cures of the bugs cost in time.
- [cost-of-the-cures-after-fa98b1fa](cost-of-the-cures-after-fa98b1fa.md): four scenarios, in turn with that release.
- [speed-after-fa98b1fa](speed-after-fa98b1fa.md): the crowds, the pause and seven other scenarios, in turn with that release, and what got worse.
- [pause-under-qemu-after-fa98b1fa](pause-under-qemu-after-fa98b1fa.md): what the adapter's cures cost, PostgreSQL's gap, and a storm of 5,000 faults with 255 vCPUs.
- [leads-of-the-last-testers](leads-of-the-last-testers.md): what they saw, and nobody followed up.
- [cures-from-the-other-side](cures-from-the-other-side.md): plain use of the cures of b1b81e6d's bugs, and a second reading of the tests that they restaged.
- [data-path-against-the-release](data-path-against-the-release.md): five scenarios on the faster data path, in turn with b1b81e6d.
- [power-cuts-on-separate-machines](power-cuts-on-separate-machines.md): rollouts and `virsh migrate` under power cuts, partitions and stepped clocks.
- [a-first-reader](a-first-reader.md): what someone who had not read the code stumbled on in the guides and the architecture, and what was mended.
