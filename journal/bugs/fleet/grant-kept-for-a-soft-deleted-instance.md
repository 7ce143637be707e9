# A host kept its grant without end for an instance that was soft-deleted during the patch

**Partly fixed.** An independent test found it. It came with [the second request](reboot-after-the-grant-went-back.md), and was in no release.

A tenant soft-deleted a stopped instance while its host was being patched. The request before the reboot was then refused, because a restore on a host that refuses starts deletes the instance for good. But the host had its grant, and so went on refusing starts: the wait kept up the very danger that it was for.

Such an instance now holds up only the grant. Nor does the reboot wait for a stopped instance that was resized away during the patch, since a revert starts no domain for it. A grant that has reached the host's disk, and that no reboot agent has heard of, goes back once Nova shows an obstacle.

**What is left.** [A restore during the patch](restore-during-the-patch.md) has its own page. A status that is not known, or a wrong record, that first shows during the patch holds the host with its grant, and by name.

We rejected having the reboot agent give the grant back after its two minutes: by then the grant may be [somebody else's](reboot-agent-gave-anothers-grant-back.md).

These failed before the fix: `UnderNova.AnInstanceThatIsSoftDeletedDuringThePatchDoesNotPutTheRebootOff`, `UnderNova.AStoppedInstanceThatIsResizedDuringThePatchDoesNotPutTheRebootOff` and `UnderNova.AGrantThatNobodyHasHeardOfGoesBackForAnObstacle`.
