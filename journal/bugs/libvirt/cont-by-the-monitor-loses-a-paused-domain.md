# A `cont` by the monitor at the end of a paused move loses the domain

**Fixed.** Cost: from the save until the end of libvirt's job, a `cont` at the source succeeds before the domain runs, and has no effect if the domain moves. If QEMU then cannot run it, only the domain's log says why.

Found by an independent tester of the VMM's side.

**How it showed.** In `virsh migrate --suspend`, the destination has finished, and libvirt has yet to end the source. `virsh qemu-monitor-command DOMAIN cont` there took the offer back, so the destination's copy was discarded. libvirt then ended the source, and virsh exited with 0.

**Cause.** When a move fails at the destination, libvirt resumes the source with the very same command, before it ends its job. The proxy cannot tell the two apart.

**Fix.** They differ in what follows: libvirt's own is followed by the reset of QEMU's capabilities, with which it ends its job. So the proxy only notes the `cont`, as QEMU does while a migration comes in,
and keeps and runs the domain when that reset comes. It holds the reset until then, so virsh still returns with the domain running. libvirt learns that a domain runs from QEMU's event, and not from the reply.
A libvirtd that restarts may go on to end the source, so the note is dropped then.

**Not chosen.** To fail the `cont` instead: libvirt takes that for a domain that stays paused, and gives up its leases. A word from the destination that its libvirt has finished: that leaves the time that it travels.

**What is left.** `migrate-set-capabilities` by the monitor in the same moment has [a page of its own](capabilities-by-the-monitor-lose-a-paused-domain.md).

**Tests.** `test_a_cont_by_the_monitor_at_the_end_of_a_paused_move_loses_no_domain`, and `Leaving.ButTheOfferStandsWhileLibvirtMayStillEndThisCopy` with those after it.
