# `load` was called after `pageferry_detach()` had returned

**Fixed.** No cost.

Found by an independent tester. The fence's storage was slow just before the load, and the VMM detached meanwhile. By then it may have freed its context.

**Cause.** `Steps::read_and_load` looked whether the VM was given up only before it waited for the fence. The same had been mended for `resume` alone.

**Fix.** It looks again afterwards. `pause` and `save` did so already.

**Test.** `test_a_vmm_that_has_detached_is_given_nothing_to_load` in [test_killed_at_the_fence.py](../../../tests/fence/test_killed_at_the_fence.py).
