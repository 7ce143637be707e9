# Configurations, certificates and etcd as sites have them got the wrong complaint, or none

**Fixed.** Cost: an agent whose file has such a slip no longer starts, so [the changelog](../../../CHANGELOG.md) has an upgrade step.

Found by an independent tester, who set hosts up as a site would. No VM was harmed.

| what was met | cause | cure |
| --- | --- | --- |
| Two of the documents' samples were refused | Every string had to be non-empty, also where the documents say "Empty: none". No test read the samples | Such keys take the empty string. A test runs every sample in `docs` |
| `["host-a, host-b"]`, a network among `sources`, `["BBR"]`, two planners in one string, and an address with its prefix passed the check | Lists were only checked to be lists of strings | Each is checked for the letters that it can have |
| A wildcard certificate passed, and the host could then not receive | A peer is known by its first name, and wildcards are never matched | It is refused as a first name, and ignored as a later one |
| Trusting only the issuing CA got "give both hosts the same CA" | That was the advice for every unknown verdict | It says that the root is missing |
| A reversed chain got "the key does not match" | Only the first certificate was tried | The others are tried too, and the order is named |
| A client's certificate for etcd was refused | It was loaded as a host's | It needs neither serverAuth nor a name |
| etcd at its quota got "safe to try again" | Only the planner's log had etcd's answer | A planner adds its latest trouble with etcd, if that is under two seconds old, to its refusal |
| etcd granted 15 s for a lease of 4, unreported | Its least lease is one and a half election timeouts | The planner warns |

**Not chosen.** To trust an issuing CA alone, by OpenSSL's partial chains. gRPC verifies the fleet's connections by itself, and would have to be shown to agree.
To split `"host-a, host-b"` for the user: `sources` decides who may send VMs, and a guess there should not widen it.

**Tests.** [test_site_setups.py](../../../tests/service/test_site_setups.py).
