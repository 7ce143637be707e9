# A drain's dry run passed over a VM that was still arriving

**Fixed.** Cost: until that VM has left its source, the dry run does not count on sending it back there.

Found by an independent tester of the operator's side.

**How it showed.** A VM ran on the host in postcopy, and fitted nowhere else. `drain --dry-run` exited with 0, and with 13 once it had arrived.

**Cause.** Only the VMs that could be ordered off at once were placed.

**Fix.** The dry run places those that are on their way too.

**Test.** `Drain.DryRunCountsAVmThatIsStillArriving`.
