# A revocation fails the moves that a host makes with its new certificate

**Open.** An independent tester found it. No fix was tried.

A host was given a new certificate while a VM was in postcopy to it. A second move began under the new one, and the source then reloaded a list with the old one. The second move failed with "the certificate of b has been revoked", which was not true of it. Its VM stayed. Once the old lanes had gone, the same reload spared it.

**Cause.** `Agent::drop_revoked_peers` asks whether any open stream with a peer of that name has a revoked certificate, and not whether one of this migration's has. [The fix that added it](bug-revoked-in-precopy.md) meant to go by the certificate.

**Test.** `test_a_revocation_spares_the_moves_that_a_host_makes_with_its_new_certificate` in [test_shutdown_and_reload.py](../tests/test_shutdown_and_reload.py), which is expected to fail.
