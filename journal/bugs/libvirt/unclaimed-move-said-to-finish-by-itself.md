# A move that waits for a manager's claim is said to finish by itself

**Fixed.** Cost: none.

Found by an independent tester, while settling an alarm of the recorded histories. A managed VM's source VMM died after the save and before the offer. Both agents rightly keep the VM until the manager claims it, and `status` at the source says so.
But `abandon` there is refused with "the migration will finish by itself", and at the destination with "use cancel instead", though `cancel` is refused too.

**Cause.** Both refusals look only at whether the peer can be reached.

**Fix.** Both now say that it is up to the manager. So do `abandon` and `take-back` at a source that has offered the VM, which also pointed to `cancel`.

**Since then** [such a move does finish by itself](paused-domain-waited-for-a-claim.md), and the source says so again.

**Test.** [test_unclaimed_vm.py](../../../tests/handover/test_unclaimed_vm.py).
