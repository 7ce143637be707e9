# Precopy never ended if one lane could not connect again

**Fixed.** Cost: such a move fails, and has to be begun again.

Found by the audit. With open connections spared and new ones refused, as by a firewall's full table, one lane broke with a frame in flight. After 40 s the move was still in its first pass, and waited for nothing.

**Cause.** In precopy a broken lane's frames stay in flight until that lane is back, lest they arrive late and undo newer ones. The timeout and the status looked only at whole channels.

**Fix.** [The same as for a path that drops large packets](path-drops-large-packets.md): once the rest of the pass has arrived nothing more is acknowledged, the status says so, and the move fails after `migration.peer_timeout`.
Pausing the VM would make those frames harmless too. But that would begin postcopy where no lane that breaks can come back.

**Test.** `test_precopy_ends_if_a_lane_breaks_and_cannot_connect_again`.
