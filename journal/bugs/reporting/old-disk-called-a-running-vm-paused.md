# An old disk called a running VM STILL PAUSED, for good

**Fixed.** It costs nothing.

Found by an independent tester. A VM is left paused, a backup of `state_dir` is taken, `cancel` resumes the VM, and it begins another move. After the restore, `status --watch` of the first move said "STILL PAUSED" and exited with 17.

**Cause.** The note beside the socket had the truth, but was applied only to open records. Our own test passed because the VMM still had the first move's ledger.

**Fix.** `ShownFigures::recall` shows an ended record as resumed if the note has the same ending without the pause. Like all those notes, it lasts until the host reboots.

**Test.** `test_an_old_disk_calls_no_vm_paused_that_has_been_resumed`.
