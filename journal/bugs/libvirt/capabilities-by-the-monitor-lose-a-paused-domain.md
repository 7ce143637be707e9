# Two commands by the monitor at the end of a paused move lose the domain

**Partly fixed.** Cost: from the save until the end of libvirt's job, the source refuses an operator's `migrate-set-capabilities`, as QEMU does while it migrates.

Foreseen [with the cure for `cont` alone](cont-by-the-monitor-loses-a-paused-domain.md), and shown by an independent tester.

**How it showed.** `cont` and `migrate-set-capabilities` came by `qemu-monitor-command` just before libvirt ended the source. An empty list would do. The destination's copy was discarded, virsh exited with 0, and no QEMU was left.

**Cause.** The proxy took any such command for the reset with which libvirt ends its job.

**Fix.** libvirt names every capability that it knows, each time. So while it may be about to end the source, a command that does not name all those with which the job began is refused. That also covers the two commands in the other order.
A libvirtd that has restarted may be of another version, and is not held to that.

**What is left.** A copy of libvirt's whole command is the same on the monitor, byte for byte, and is still believed. So is any such command once libvirtd has restarted in that move.

**Tests.** `test_a_cont_and_a_capability_at_the_end_of_a_paused_move_lose_no_domain`, `Leaving.AnotherCallersCapabilitiesDoNotEndLibvirtsJob`.
