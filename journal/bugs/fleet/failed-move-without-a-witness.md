# A source says `failed`, and after a restart does not know the move

**Fixed.** Cost: none.

Found by the check of the promises, with `./dev chaos --scarce --seed 995560312`. The VM ran on.

**Cause.** A shortage of descriptors began just after the agent had found room for the move. It had none with which to pass the ledger to the VMM, and none for a record on the disk. It began the move all the same, so only its own memory knew of it.

**Fix.** It copies that descriptor first, and refuses the order if it cannot.

**Test.** `test_a_move_whose_ledger_cannot_reach_the_vmm_is_refused` in [test_shortage.py](../../../tests/service/test_shortage.py). The seed hits that moment only by chance, and its first record was not kept, so the cause is from the finder's account and from reading.
