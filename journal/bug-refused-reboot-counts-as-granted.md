# A reboot that was refused counted as granted, and as a patch

**Partly fixed.** Cost: none.

Found by the audit.

**How it showed.** A host with a full disk was told 409. Yet it was `rebooting`, kept its turn through a pause, an abort and
a cordon, and counted as patched after any reboot.

**Cause.** The grant was stored before the disk was looked at.

**Fix.** The disk is looked at first. If it fails only then, the planner takes back the grant of which it has told nobody. A
planner that is elected in just that moment cannot know that, and has to take the grant for held.

**Tests.** `test_a_reboot_that_was_refused_for_the_disk_is_not_granted`,
`Rollout.AGrantThatTheDiskDidNotTakeIsNeitherHeldNorAPatch`.

**Still open.** After such an election the host shows as `rebooting`, and its next reboot counts as its patch. It is empty and
closed meanwhile. A cure would store whether a grant has been told, and was not tried for lack of time. Expected to fail:
`Rollout.AGrantThatTheDiskDidNotTakeIsNotHeldUnderTheNextPlanner`.
