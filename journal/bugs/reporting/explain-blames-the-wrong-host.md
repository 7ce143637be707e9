# `explain` blamed the destination for a stall at the source

**Fixed.** Cost: one more event in the ring each time that a lane goes down.

Found by the audit. With the default `link.silence`, a source that stood still for 2 s in postcopy was explained as
`91% waiting for a core at the destination`, in about half of the moves. It also made `test_slow_hashing` fail on a starved core.

**Cause.** A lane recorded that it had been down only once it was back. If the page came first, the lane's last wait was still open, and
seemed to have been overslept, which is the sign of a stopped agent. All system tests ran with a silence of 5 s, so no lane went down in them.

**Fix.** Both ends record the event as the lane goes down. At the source that also closes the last span with its CPU time, without which a
thread that slept was called "comparing".

**Test.** [test_planted_delays_by_default.py](../../../tests/reporting/test_planted_delays_by_default.py), six moves for each of two stalls. Both cases fail without the fix.
