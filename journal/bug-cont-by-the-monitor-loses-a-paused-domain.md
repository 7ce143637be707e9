# A `cont` by the monitor at the end of a paused move loses the domain

**Open.** It was found too late for a cure to be tried.

Found by an independent tester of the VMM's side.

**How it shows.** In `virsh migrate --suspend`, the destination has finished, and libvirt has yet to end the source. `virsh qemu-monitor-command DOMAIN cont` there takes the offer back, so the destination's copy is discarded. libvirt then ends the source, and virsh exits with 0.

**Cause.** When a move fails at the destination, libvirt resumes the source with the very same command, before it ends its job. The proxy cannot tell the two apart.

**What might cure it.** The destination could say that its libvirt has finished, and the source refuse `cont` from then until its own job has ended. That needs a word on the wire, and leaves the time that it travels.

**Test.** `test_a_cont_by_the_monitor_at_the_end_of_a_paused_move_loses_no_domain`, an expected failure.
