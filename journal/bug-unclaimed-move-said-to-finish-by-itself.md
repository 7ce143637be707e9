# A move that waits for a manager's claim is said to finish by itself

**Open.** No fix was tried.

Found by an independent tester, while settling an alarm of the recorded histories. A managed VM's source VMM died after the save and before the offer. Both agents rightly keep the VM until the manager claims it, and `status` at the source says so.
But `abandon` there is refused with "the migration will finish by itself", and at the destination with "use cancel instead", though `cancel` is refused too.

**Cause.** Both refusals look only at whether the peer can be reached.

**Test.** [test_unclaimed_vm.py](../tests/test_unclaimed_vm.py), which is expected to fail.
