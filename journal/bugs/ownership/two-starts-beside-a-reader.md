# Two fresh copies that start at once beside a reader's lock both run

**Open.** Found by reading, and then shown.

A backup has locked all of the fence's file for reading. One fresh copy has read the mark, and its write is slow. Another starts meanwhile, and the first then writes the old mark back and starts too.

**Cause.** [Beside a reader](readers-lock-voids-the-fence.md) only a shared lock can be had, which keeps boots off but no other fresh copy.

**What was weighed.**
- To wait for the reader would let any backup hold a VM in its blackout.
- To look for the other's shared lock: `F_OFD_GETLK` names only one of the locks in the way, and that may be the reader's.
- `flock()` as a second lock: on NFS it is in the reader's way, and so no different from the first.

It takes two fresh copies that are both told to start: a wrong order, or a standby. Let no backup lock the fence's files.

**Tests.** `test_of_two_copies_beside_a_reader_only_one_starts` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
