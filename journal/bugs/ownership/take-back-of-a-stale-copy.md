# `take-back` resumed an old copy beside the VM itself

**Fixed.** Cost: none.

Found by an independent tester. The source was cut off at the handover, the VM arrived and later moved back, and the other host was powered off. The operator's word was true, and the host then ran the VM twice.

**Cause.** Only `take-over` looked whether the VM had run on this host since.

**Fix.** `take-back` and `retry` do too.

**Test.** `test_no_vm_is_taken_back_that_has_run_on_this_host_since`.
