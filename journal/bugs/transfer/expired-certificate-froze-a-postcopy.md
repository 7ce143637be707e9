# An expired certificate, or a stepped clock, froze a postcopy that was cut

**Partly fixed.** An agent that restarts meanwhile still needs certificates that are in date. Cost: each handshake hashes the peer's chain.

Known by reading, and then shown with a preloaded `time()` that steps one agent's clock. After a cut no lane came back, and the VM waited for its pages.

**Cause.** Every handshake checked the dates. A lane that is never cut outlasts them.

**Fix.** A migration remembers a digest of the chain that its latest lane showed. That very chain passes a handshake whatever its dates are, and may then do one thing: join that migration as a lane.
Signatures, names and revocations are checked as before. So nobody can do more than they could by keeping a connection open.

| not chosen | why |
| --- | --- |
| Judge dates as of the move's beginning | Any certificate of that name that has expired since could join |
| Keep the digest in the ledger, where it outlives the agent | A VMM can write there, and so could choose whom its agent trusts |
| Resume the TLS session | It skips the check of revocations, and the last release gives no tickets |

**What is left.** A restarted agent knows no chain, and one whose own certificate is out of date does not start. The last release's agent checks dates as before.
The debrief needs a certificate that is in date, and so does a source that was cut off just as the destination ended, and has to ask how.
An independent tester showed that with a destination whose VMM dies in the cut, after the handover: the VM stays paused at the source. That has no test.
The tester also renewed a certificate in mid-move, and then stepped the peer's clock. The peer has never seen that one in date, and to take it would widen who is trusted.
Renewing the certificate, or mending the clock, lets each go on.

**Tests.** [test_certificate_dates.py](../../../tests/test_certificate_dates.py).
