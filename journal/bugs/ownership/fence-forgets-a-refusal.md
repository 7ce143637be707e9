# A copy that the fence has refused runs at a later try

**Fixed.** Cost: none. Removing the mark still overrules a refusal, but restoring an old one does not.

Found by an independent tester. A refused destination is asked again each second. It ran beside the true VM once its VMM was short of descriptors, and also once another VM on the same image had moved 32 times.

**Cause.** Each try judged afresh, and a mark that could not be read, or no longer had the entry, refused nothing.

**Fix.** "Stale" stands until that place reads as empty. That has to be on the same type of file system, since an unmounted directory is empty too. A full mark now drops an entry of the VM that has most, so no VM crowds out another.

**Tests.** `test_a_refused_copy_does_not_run_when_it_cannot_look` in [test_fence_memory.py](../../../tests/fence/test_fence_memory.py), `ARefusalStandsUntilTheMarkIsRemoved` and `NorDoTheMovesOfAnotherVm`.
