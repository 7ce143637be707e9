# A hanging disk at the destination kept the VM paused, unseen

**Fixed.** Cost: none.

Found by the audit. The destination's VMM died while its disk hung. Neither status named a wait.

**Cause.** No ending was told before the disk had it.

**Fix.** An ending that lets the VM stay waits for the disk for `link.silence` at most, and the status names the disk.

**Test.** `test_a_disk_that_hangs_at_the_destination_does_not_keep_the_vm_paused`.
