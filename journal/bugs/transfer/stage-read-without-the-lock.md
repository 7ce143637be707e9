# A destination read the ledger's stage without the core's lock

**Fixed.** CI found it under ThreadSanitizer, in one run of two. It came with [the cure for thin VMs on huge tmpfs](thin-vm-swelled-on-huge-tmpfs.md), and was in no release.

**Cause.** As it took its VM, a destination looked at the ledger to see whether an earlier agent had admitted that VM. A VMM that is launched attaches when the lanes already run, so a cancel could write the stage at the same moment. Either value led to the same branch.

**Fix.** It goes by the stage that the agent found, which is a constant.

**Test.** `test_a_cancel_frees_a_launched_vmm_that_attaches_as_it_comes`, under ThreadSanitizer. It meets the race only by chance.
