# A launch that has failed bars a boot, with a false reason

**Open.** No cure was tried yet.

Found by an independent tester. The destination's launcher fails, and so does the move. The operator stops the VM to move it cold. Until `launcher.timeout` has passed, its boot there is refused: it "runs on another host and is on its way here".

**Cause.** `VmRegistry::expect` keeps a launched VMM from booting a second copy by mistake. Only an arrival or the time undoes that.

**What is left to try.** To undo it at the failure is not safe: a launcher may have failed just because its boot was refused, and a supervisor may try again. The agent could ask the source whether it still runs the VM.

**Test.** `test_a_vm_that_runs_nowhere_boots_where_its_launch_has_failed` is expected to fail.
