# A planner obeyed an operator whose issuer was revoked

**Fixed.** Cost: each call to a planner builds its caller's chain of certificates. A caller whose chain cannot be built is refused: one whose CA has left `tls.ca` since it connected, or who resumes a TLS session under an intermediate that is not in that file.

Found by an independent tester. With a PKI of the site's own, an intermediate CA was revoked and the planners reloaded. They refused its certificates for reboots, but still took `uncordon` from an operator whom it had issued. The CAs that `pageferry certs` makes have no intermediates.

**Cause.** Where gRPC had verified the peer, only the peer's own certificate was held against the lists. The same was true where a host or the command judged a planner.

**Fix.** Both now check the whole chain: what the peer showed, and the CAs that we have ourselves.

**A gap in the first fix**, found by the next tester: a resumed TLS session shows no chain, and was let through. The cure of that looked only at the chain that it had built, and the same tester slipped a forged twin of the revoked CA into that.

**Tests.** [test_revoked_issuers.py](../../../tests/fleet/test_revoked_issuers.py).
