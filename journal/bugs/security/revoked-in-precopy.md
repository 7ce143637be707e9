# A host that was revoked in precopy was still handed the VM

**Fixed.** Cost: none. A move that can no longer be undone goes on, since cutting it off would lose the VM.

Found by the audit. The source reloaded a list that named the destination, and then paused the VM and handed it over.

**Cause.** Certificates were checked only in the handshake.

**Fix.** Each open stream keeps its peer's chain. A reload fails the moves that have a stream with a revoked one, if the VM can still stay. A handshake or a hello that straddles the reload is checked against the new list.
It goes by the certificate and not by the name, so a host that has been given a new one keeps its moves, [also while a lane with the old one is up](revocation-goes-by-name.md).

**Test.** `test_a_revocation_before_the_handover_fails_the_move` and its control in [test_trust.py](../../../tests/security/test_trust.py).
