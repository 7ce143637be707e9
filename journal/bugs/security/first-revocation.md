# The first revocation revoked nothing

**Fixed.** Cost: a reload is now refused if anything in the configuration is bad, as `systemctl reload` already was.

Found by the audit. After `certs revoke`, an operator named the list as `tls.crl` and reloaded, as the command advises. The log said `certificates replaced`, and the next move to the revoked host completed.

**Cause.** The agent and the planner reloaded the files whose names they had read at their start, when there was no list.

**Fix.** Both read the configuration anew, and take the names of all TLS files from it, also those for etcd.

**Test.** The two tests of a first revocation in [test_trust.py](../../../tests/security/test_trust.py).
