# An expired certificate, or a stepped clock, froze a postcopy that was cut

**Fixed.** Cost: each handshake hashes the peer's chain, and a move's first lane makes a link in /run. An agent that has had a move since the boot starts with a certificate that is out of date, and needs a reload for the next.

Known by reading, and then shown with a preloaded `time()` that steps one agent's clock. After a cut no lane came back, and the VM waited for its pages.

**Cause.** Every handshake checked the dates. A lane that is never cut outlasts them.

**Fix.** A migration remembers a digest of the chain that its latest lane showed. That very chain passes a handshake whatever its dates are, and may then do one thing: join that migration as a lane.
Signatures, names and revocations are checked as before. So nobody can do more than they could by keeping a connection open.

| not chosen | why |
| --- | --- |
| Judge dates as of the move's beginning | Any certificate of that name that has expired since could join |
| Keep the digest in the ledger, where it outlives the agent | A VMM can write there, and so could choose whom its agent trusts |
| Resume the TLS session | It skips the check of revocations, and the last release gives no tickets |

**The first fix left three ways,** of which an independent tester showed the last two.

| how it froze | cause | fix |
| --- | --- | --- |
| An agent restarted | It knew no chain, and did not start with its own certificate | [`Acquaintances`](../../../src/agent/host/records/acquaintances.h) keeps the chains of the last 1,024 moves beside the socket, where no VMM can write. If there are any, the agent overlooks its own dates |
| The destination's VMM died in the cut | The chain was forgotten with the migration, so the source could not hear that the VM was its own again | The chain outlasts the migration, and may hear its ending |
| The certificate was renewed in mid-move | The peer had never seen that one in date | One of the same name counts too, if its whole chain lasts longer than the known one |

The last does trust one more certificate. But the CA has signed it for that host, it is not revoked, and it is either less out of date than the one that is forgiven, or will be good later anyway.
An older certificate of that name, as a thief might have, is still refused. To show the old certificate again would do only for a source: a destination shows its own before it knows the move.

**A bug of that fix.** A `retry` keeps its move's id, so a source sent it to a destination whose certificate had expired. An independent tester found that. A source now forgives dates only once an attempt has begun. And a new move from a known peer was refused only after `migration.peer_timeout`, where now it is at once.

**Limits.** The last release's agent checks dates as before. A `retry`, a debrief and the calls after a move's end need certificates that are in date. A renewal does not count if its CA expires first.

**Tests.** [test_certificate_dates.py](../../../tests/security/test_certificate_dates.py).
