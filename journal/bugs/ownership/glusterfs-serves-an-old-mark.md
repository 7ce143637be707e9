# A fence directory on GlusterFS serves an old mark

**Fixed.** Cost: one more call to read the directory's mark, and one to write it.

Found by an independent tester, on GlusterFS 10.3. A host read data that was up to a second old, even under the VM's lock, and a stale copy ran.

**Cause.** The fence relied on a lock emptying the client's cache, which only NFS does.

**Fix.** The file has its mark in an attribute too, which a second client never read old in 80 tries. `O_DIRECT` gave old data in 60 of 80. The data stays, for NFS 3 and for 17adea34. A reader takes the later of the two, and an entry is stale if either says so.

**Tests.** `test_data_that_a_cache_has_kept_hides_no_run` in [test_fence_memory.py](../../../tests/fence/test_fence_memory.py) acts the cache out. [test_fence_on_gluster.py](../../../tests/fence/test_fence_on_gluster.py) has it on real GlusterFS, with a cache that lasts long enough to make the race certain.
