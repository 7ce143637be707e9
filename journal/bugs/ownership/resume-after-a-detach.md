# The library marks a run and calls `resume` after the VMM has detached

**Fixed.** Cost: one more write of the mark in the blackout, for each place.

Found by an independent tester. A destination's VMM detached while the library waited for hanging storage, and lived on. The VM went back to its source. When the storage returned, the detached copy was resumed, and the source's was refused as stale.

**Cause.** `Steps::resume` asked whether the VM was given up only before that wait.

**Fix.** A detach or a discard tells the fence, which then takes nothing, lets go of its locks and notes no run. The callback is not called either.

**A wrong guess.** One more look after `take()` was thought enough. But where only writes hang, the wait was in the very write that makes the others stale. So `take()` now [rehearses that write](half-a-mark.md).

**Tests.** `test_a_vmm_that_detaches_there_is_not_resumed` in [test_fence_waits.py](../../../tests/fence/test_fence_waits.py).
