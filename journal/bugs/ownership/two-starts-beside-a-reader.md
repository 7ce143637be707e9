# Two fresh copies that start at once beside a reader's lock both run

**Fixed.** Cost: beside such a reader, each write of the mark takes two more. A VMM that dies between them holds the other copies up until the reader has ended, or an operator removes its token.

Found by reading, and then shown. A backup had locked all of the fence's file for reading. One fresh copy had read the mark, and its write was slow. Another started meanwhile, and the first then wrote the old mark back and started too.

**Cause.** [Beside a reader](readers-lock-voids-the-fence.md) only a shared lock can be had, which keeps boots off but no other fresh copy.

**Fix.** They take turns by a token that only one can create: an attribute of the image, or a link beside the directory's file. Its holder also has a shared lock. So once the reader has gone, an exclusive lock proves the token dead, and the next probe removes it.

**What was weighed.** To wait for the reader would let any backup hold a VM in its blackout. `F_OFD_GETLK` may name only the reader's lock, and on NFS `flock()` is in the reader's way too. The wrong guess was that the cure had to be a lock.

**Tests.** `test_of_two_copies_beside_a_reader_only_one_starts` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py), and `ATurnThatIsNeverEndedHoldsOthersUpOnlyBesideAReader`. It was tried only on a local disk.
