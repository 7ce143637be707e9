# A reset at the destination blocked the handover of a paused domain

**Fixed.** Cost: `virsh reset` and `qemu-monitor-command --hmp` are refused there until it owns the domain.

Found by the audit.

**How it showed.** With both copies paused, `virsh reset` at the destination never returned, and `virsh resume` there timed out.

**Cause.** The reset waited for the handover, and so blocked the monitor through which the claim had to come.

**Fix.** The destination refuses it, as the source did already.

**Test.** `test_a_reset_at_the_destination_cannot_hang_the_handover`.
