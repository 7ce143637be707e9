# Two commands by the monitor at the end of a paused move lose the domain

**Fixed.** Cost: from the save until the end of libvirt's job, the source refuses an operator's `migrate-set-capabilities`, as QEMU does while it migrates. A copy of libvirt's own succeeds, and has no effect. `query-migrate-parameters` shows up to 64 KiB/s more `max-bandwidth` than QEMU has.

Foreseen [with the cure for `cont` alone](cont-by-the-monitor-loses-a-paused-domain.md), and shown by an independent tester.

**How it showed.** `cont` and `migrate-set-capabilities` came by `qemu-monitor-command` just before libvirt ended the source. An empty list would do. The destination's copy was discarded, virsh exited with 0, and no QEMU was left.

**Cause.** The proxy took any such command for the reset with which libvirt ends its job.

**First fix.** libvirt names every capability that it knows, each time. So while it may be about to end the source, a command that does not name all those with which the job began is refused. That also covers the two commands in the other order.
A libvirtd that has restarted may be of another version, and is not held to that.

That left a copy of libvirt's whole command, which is the same on the monitor, byte for byte.

**Fix.** libvirt asks for QEMU's parameters as a job begins, and puts them back right after the capabilities. So the proxy hides [a token](../../../src/vmm/libvirt/job_token.h) in that answer, and never shows it again once the move has begun.
While libvirt may be about to end the source, the capabilities are put off, like the `cont`. Both take effect only when the token comes back.

| not chosen | why |
| --- | --- |
| To wait for any `migrate-set-parameters` | Three copied commands would do what two did |
| To have the agent ask libvirtd whether its job is over | It is over only once we have answered. So virsh would return before the domain runs, after ordinary failures too |
| A word from the destination that its libvirt has finished | That leaves the time that it travels, and libvirt can give up after that too |

The token was first read from what exceeded whole MiB. So there was none once somebody had set 10^9 by the monitor, and a test then lost the domain. The proxy now remembers the very figures that it has shown. The token is no secret from root, who can read libvirtd's files, or ask just before the move.

**Tests.** `tests/libvirt/test_libvirt_monitor.py`, `Leaving.AnotherCallersCapabilitiesDoNotEndLibvirtsJob` and the one after it.
