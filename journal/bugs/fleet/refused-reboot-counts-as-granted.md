# A reboot that was refused counted as granted, and as a patch

**Fixed.** Cost: one more write of the intent for each grant.

Found by the audit.

**How it showed.** A host with a full disk was told 409. Yet it was `rebooting`, kept its turn through a pause, an abort and
a cordon, and counted as patched after any reboot.

**Cause.** The grant was stored before the disk was looked at.

**Fix.** The disk is looked at first. A grant is then only offered to the host, and the intent takes it from the host once that has it on its disk. An offer ends with its planner's term.

**Tests.** `test_a_reboot_that_was_refused_for_the_disk_is_not_granted`,
`Rollout.AGrantThatTheDiskDidNotTakeIsNeitherHeldNorAPatch`, `.AGrantThatTheDiskDidNotTakeIsNotHeldUnderTheNextPlanner`.

**Failed attempt.** At first the planner stored the grant, and took it back if the disk then failed. One that was elected in that moment had to take it for held.

At first an offer did not hold the host's turn either. If its agent stalled as it wrote the grant, a cordon or an abort freed that turn, and the host was later told yes beyond the limits. Found by an independent tester of the fleet's fixes. Now it stays out until it has said whether it took the offer. Test: `Rollout.AHostThatFallsSilentAsItTakesItsGrantKeepsItsTurn`.
And [an offer outlived its turn](../libvirt/offer-outlives-its-turn.md).

**Not chosen.** Taking back any grant that the intent notes as untold. A planner of 95c73a8 would tell it and leave the note, and the next would take back a grant that is held.
