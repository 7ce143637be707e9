# One passing ENOLCK costs a running VMM its lock for good

**Fixed.** Cost: none. No release had this bug.

Found by an independent tester. The storage's service of locks was away for 3 s. Any later boot was then admitted beside the VM, which was still listed as fenced.

**Cause.** [The renewal](storage-drops-the-lock.md) took the error for a lost lock, and closed its descriptor. The new one got no lock either, and was from then on taken for one on storage that has none.

**Fix.** The descriptor is kept through such an error, and every renewal asks for the lock again, also if the boot never got it.

**Tests.** `test_so_is_one_whose_service_was_away` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
