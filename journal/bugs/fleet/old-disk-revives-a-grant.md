# An old disk brought back a grant that had been given back

**Fixed.** Cost: a number for each host in the intent.

Found by an independent tester of the operator's side.

**How it showed.** A host's disk was restored in the same boot. It was `rebooting` again, and got 200 though it was cordoned
and the rollout was paused.

**Cause.** A planner believed any grant on a disk.

**Fix.** The intent remembers the number of the last grant that each host gave back.

**Tests.** `Rollout.AnOldDiskBringsNoGrantBackThatWasReturned`.
