# A planner obeyed an operator whose issuer was revoked

**Fixed.** Cost: each call to a planner builds its caller's chain of certificates.

Found by an independent tester. With a PKI of the site's own, an intermediate CA was revoked and the planners reloaded. They refused its certificates for reboots, but still took `uncordon` from an operator whom it had issued. The CAs that `pageferry certs` makes have no intermediates.

**Cause.** Where gRPC had verified the peer, only the peer's own certificate was held against the lists. The same was true where a host or the command judged a planner.

**Fix.** Both now check the whole chain: what the peer showed, and the CAs that we have ourselves.

**Tests.** [test_revoked_issuers.py](../tests/test_revoked_issuers.py).
