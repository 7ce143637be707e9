# A fence that the hosts do not share is listed as one

**Partly fixed.** Cost: a VM that comes from a host whose fence had failed is listed as unfenced until it has moved on, and leaves as one without a fence.

Found by reading, and then shown. Each host had a directory of its own, as without the mount. `pageferry check` called the VM fenced before and after its move.

**Cause.** A VMM asked only whether it could write a mark.

**Fix.** A source names its state in every mark that it has. So a destination that finds it in none says that its last host shares no mark with it.
This had once been rejected, since each block migration would say so. But there it is true.
A new image ends that verdict, since it may be shared. At first it did not, and a tester's failover needed an operator's word.

**What is left.** Before a VM's first move nothing can tell, and a move says nothing of a third host. A boot on a host that the VM has left [finds out for itself](unfenced-vm-is-recorded-as-fenced.md).

**Test.** `test_but_a_full_mark_refuses_none_that_was_saved_without_it` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py).
