# A VM whose source VMM has died can go to no other destination

**Open.** No cure has been tried.

Found by the check of the promises. The source keeps all of such a VM for [another attempt](bug-no-second-attempt.md), but only at the same destination. If that host is gone for good, another has to be given its name and address.

**Cause.** The name of the ledger's memfd vouches for the route, so that a VMM cannot choose where its VM is sent, and a memfd cannot be renamed.

**A cure to try.** `retry --to`: make a new ledger for the new route, copy the state, give both to a new keeper, and only then mark the old one spent. An agent that is killed in between must take up just one of the two.

**Test.** `test_a_kept_vm_can_go_to_another_host`, an expected failure.
