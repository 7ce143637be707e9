# A rollout stood still for ever and named no host

**Fixed.** Cost: a host is also named, and a dry run of its drain exits with 13, while a move to it waits only for a moment, as in an outage of the link.

Found by an independent tester of the operator's tools. A source crashed in a handover, so its destination had an arrival that waited for an operator. That host never got its turn, and the status said only "2 of 3 hosts patched, 0 out". Its drain gave no reason, and the dry run exited with 0.

**Cause.** A host that expects a VM gets no turn, but the status counted that as a hold-up only for libvirt's domains.

**Fix.** The status names a host whose arrival is waiting, and says which. A drain and its dry run show that VM as one that stays. No decision has changed.

**Test.** `NamesAHostWhoseArrivalIsWaiting` in [rollout_test.cc](../../../src/fleet/rollout_test.cc).
