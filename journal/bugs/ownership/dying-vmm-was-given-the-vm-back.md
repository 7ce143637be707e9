# A VM was discarded if its source's VMM died just as it was to resume it

**Fixed.** Cost: one small write by the library at a source's resume. A cancel that was accepted is no promise that the VMM lives to obey it, so such a VM then waits for `retry` or `abandon`. A VMM with an older library still loses it.

Found by two independent testers. A VMM that has been killed counts as alive until the kernel has torn it down, which took 65 ms for each GiB on small pages. A cancel or a failure at the destination in that time, or while the VMM hung, made the VM stay. The source then said LOST, with all of it in hand.

**Cause.** That ending was final, and nothing showed that the VM had not run again.

**Fix.** The library notes the start of a resume in a source's ledger, as it did under a manager. If the VMM goes without that note, the source takes back its ending, which it has shown to nobody but the destination, and [keeps the VM](no-second-attempt.md).
Fresh seeds of `orphans` then showed that a state which came after the move had failed was dropped, if the ledger had no room for it. The agent now keeps that answer too. And a restart forgot the promise of a destination that had owned the VM, which is now in the ledger.

**Not chosen.** Asking the kernel whether the VMM is exiting leaves one that hangs and is killed later.

**Tests.** `test_a_vm_is_kept_whose_vmm_dies_as_it_is_to_resume_it` and `test_but_not_one_that_it_may_have_run`, the simulator's planted `unresumed_vm_is_discarded`, and the model's `BUG_RESUMED_VM_BEGINS_AGAIN`.
