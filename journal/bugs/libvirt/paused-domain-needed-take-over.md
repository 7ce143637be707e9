# A paused domain needed `take-over` after a restart of the source's agent

**Fixed.** Cost: two small files beside the agent's sockets, written in the blackout and not synced. A source that reboots before its agent returns still takes a `take-over`.

Found by the audit. The guide had admitted one form of it.

**How it showed.** `virsh migrate` had succeeded and both hosts were up, but `virsh resume` failed until an operator stated falsely that the source was powered off.

**Cause.** libvirt hands a paused domain over by ending the source's QEMU. The ledger ended with that and the agent, and the disk is not believed, since it may not show that the VM ran again.

**Fix.** Only an agent resumes an offered VM, so it keeps the proof itself: a note under /run, written before libvirt hears of the offer, and removed before any resume. If it cannot be removed, the VM is not resumed.
A later agent of the same boot that finds the note, and is told by the kernel that the VMM has exited, hands the VM over. The chaos's referee no longer orders `take-over`.

**Test.** `test_a_paused_domain_arrives_though_the_sources_agent_restarts`, and against a second run `test_a_domain_that_has_run_on_at_the_source_is_not_handed_over_by_a_later_agent`.
The model has the note, and finds `BUG_MANAGED_NOTE_OUTLIVES_RESUME`. The simulator does not have it.

**Wrong guess.** [The design](../../decisions/libvirt-handover.md) said that a restarted agent cannot settle this. That holds only for what is on a disk.
