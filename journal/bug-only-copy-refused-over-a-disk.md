# A destination refused the only copy of a domain over a busy disk

**Partly fixed.** Cost: a destination tries its disks for 5 s and then waits for the source's next heartbeat before it refuses a domain, and the guest is paused for that long.

Found by an independent tester of the VMM's side. [The cure that takes the disks after the source's promise](bug-claim-wrote-the-disks.md) had caused it.

**How it showed.** The source's QEMU was killed at the offer, while a reader had the disk open for 2 s. The destination refused the domain, and no QEMU was left.

**Cause.** The refusal was given without knowing that the source could still run the domain.

**Fix.** A source whose VMM has exited says so with its handover, and the destination then takes the VM and gives `cont` until the disks can be had. A refusal takes effect only with the source's next status, if that says nothing of the kind.
So the copy is also kept while the source's agent or host is away. That costs nothing, since the source could not resume without hearing the refusal.

**Failed attempts.** The source's word alone failed its test, since a QEMU that is killed takes a while to exit. So the disks are also tried for 5 s. That still lost a domain whose QEMU died after its agent had last spoken.

**What is left.** If the disks stay unusable for 5 s, and the source's QEMU hangs, is still exiting, or dies between that status and its resume, the domain is lost: the destination has discarded its copy.
To keep it until the source has resumed takes a new stage of the handover, in which either side may yet get the VM, and that was not tried.
Never to refuse would strand a domain after a single fault, at a destination whose storage is broken.

**Tests.** `test_nor_does_it_if_the_sources_qemu_has_died`, `test_nor_if_it_has_died_since_its_agent_last_spoke`, `Managed.ButNotIfItIsTheOnlyCopy`, `Managed.NorIfItHasBecomeThatSinceTheSourcesLastWord`.
`test_nor_if_it_hangs_at_the_refusal_and_then_dies` is expected to fail.
