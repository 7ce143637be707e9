# A move just after a cancel launched a second QEMU beside the first

**Fixed.** Cost: after a cancel, a launcher that hangs holds up the VM's next move until it exits, or `launcher.timeout` has passed.

Found by an independent tester, in plain use.

**How it showed.** A move was cancelled while the launched QEMU still allocated its huge pages, and then ordered again. The first QEMU got the VM. The second had by then replaced its monitor's socket, so the VM could never be commanded again. Where the pages sufficed for one, the second exited, and the move failed. The lab's scripts hid it, since their sockets' names have the process's id.

**Cause.** A move did not ask whether an earlier launch was still under way. The two were only sorted out as they attached.

**Fix.** It waits while such a launch has a living process, and launches as soon as that has gone. A launcher that leaves the VMM to a daemon is run again as before, since only the daemon knows what it has started.

**What failed.** The wait first counted against the new move's own `launcher.timeout`, so one hung launch failed two moves. The cure's tester found that.

**Test.** `test_nothing_is_launched_beside_a_vmm_that_still_starts`. The test of two launched VMMs now gets them from a daemon.
