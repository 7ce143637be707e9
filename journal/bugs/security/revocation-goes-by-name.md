# A revocation fails the moves that a host makes with its new certificate

**Fixed.** Cost: none.

Found by an independent tester.

A host was given a new certificate while a VM was in postcopy to it. A second move began under the new one, and the source then reloaded a list with the old one. The second move failed with "the certificate of b has been revoked", which was not true of it. Its VM stayed. Once the old lanes had gone, the same reload spared it.

**Cause.** The agent asked whether any open stream with a peer of that name had a revoked certificate, and not whether one of this migration's had. [The fix that added it](revoked-in-precopy.md) meant to go by the certificate.

**Fix.** Each migration notes the certificates of its own lanes, and a reload asks it. A lane is noted first and then checked, so one that straddles the reload is seen by one of the two.

**Test.** `test_a_revocation_spares_the_moves_that_a_host_makes_with_its_new_certificate` in [test_shutdown_and_reload.py](../../../tests/service/test_shutdown_and_reload.py). `test_a_revocation_before_the_handover_fails_the_move` is its control.
