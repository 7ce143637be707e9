# A dry run says that a VM would move which is still paused

**Fixed.** Cost: none.

Found by an independent tester of the operator's commands. The move itself was refused.

**Cause and fix.** The dry run lacked that one check, and has it now.

**Test.** `test_a_vm_that_is_still_paused_is_not_moved_until_it_has_been_resumed` in [test_stays.py](../../../tests/handover/test_stays.py).
