# A cut that was shorter than `migration.peer_timeout` failed a move

**Fixed.** Cost: as the timeout nears, a channel's first lane makes shorter calls, which a slow path may not answer in time. With the default, that is the last 2 s of an outage.

Found by the check of the promises, in episode 127910688 of `widows`. A cut of 0.3 s failed a move whose timeout was 1 s. The VM stayed at the source, unharmed.

**Cause.** Some of a lane's calls wait for four times `link.silence`, which is 1 s. The cut dropped the SYN of such a call, and the kernel sends that again only after 1 s. So the lane stayed down long after the cut. With one lane, its channel timed out. With eight, a pass did that waited for that lane.

**Fix.** The first lane of a channel spends at most half of what is left of the timeout on a call or a pause, so it calls once more after the cut. Once a later call has been answered promptly, a lost one waits for a quarter of the timeout at most.
To fail the move a second later was weighed, and not tried: the destination's timeouts are built on the source's.

**Limits.** The lane has to be up again within the timeout, so a cut that ends less than a handshake before it still fails the move. `migration.pause_timeout` bounds the whole pause, with the time to reconnect.

**Tests.** `ReconnectorTest.ALoneLaneCallsBetweenTheEndOfAnyOutageAndTheTimeout` and `ReconnectorTest.ACallThatWasLostIsGivenUpWellWithinAShortTimeout`. A blackhole of 400 ms between real agents showed it too, but a timeout of 1 s leaves a busy machine too little margin for such a test.
