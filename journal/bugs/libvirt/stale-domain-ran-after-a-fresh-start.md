# A domain's old copy ran after the domain had been started afresh

**Fixed.** Cost: a fresh start at the source, between the save and the handover, ends the move as `lost`.

Found by an independent tester of the VMM's side.

**How it showed.** The source's QEMU died after the save, and the domain was started there again, as a watchdog would. The rest of the memory arrived, and the old copy was handed over. It waited for the disk's lock, and ran on the changed disk when the new domain was switched off.

**Cause.** The agent gives up a copy whose VM [has been started afresh](../ownership/no-second-attempt.md), but left out VMs that have a manager.

**Fix.** It no longer leaves them out.

**A hole in that fix.** Another tester started the domain while the source's agent was stalled or down. The agent then saw the old QEMU's exit before the new one's attach, and handed the copy over, 4 times of 4.
Now it looks at libvirt's own files before it hands over a VM whose VMM has exited, also by the note of an offer. A QEMU with `-incoming` does not count, since it may never get a VM.

**That cure lost a VM.** It went by the name. A third tester moved a paused domain while the source's agent was away, and started another under the freed name. The agent had the only copy destroyed.
Now only the same UUID ends the move. With another, which a transient domain also gets when it is made anew, the handover waits for `retry` or `abandon`. The note of an offer cannot tell, so there the destination keeps its copy for an operator.
That tester also found that an agent without descriptors took its failure to look for "no", and that the note was acted on up to 5 s after the look. The first now waits for an operator too, and the second looks again.
A fourth found that the note outlived that doubt, so that a later agent handed the copy over once the namesake had gone. It now goes as soon as one is seen.
This only holds a handover back, so the model is unchanged. A namesake that has come and gone again by pageferry still bars a `retry`, by its name alone.

**Where it ends.** A start after the handover or on another host, or one that has been stopped again or was a `restore` while the agent was away, is a second boot of a VM that still exists, which pageferry does not prevent for any VM. The guide says to look at `status` first.

**Tests.** `test_but_not_once_it_has_been_started_afresh_at_the_source`, `test_nor_if_its_agent_was_away_at_that_start`, `test_another_domain_of_that_name_costs_only_an_operators_word`.
