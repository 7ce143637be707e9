# The advice on too few huge pages named the wrong cause

**Fixed.** It costs nothing.

Found by trying ordinary set-ups. A destination said to raise the host's `nr_hugepages` when a hugetlbfs with `size=` was full, or when memory was bound to a NUMA node that was short. That helps in neither case.

**Cause.** `GuestMemory::explain_shortage` knew of one pool.

**Fix.** It names the mount's size if that is full, and the first node's own pool if memory is bound.

**Test.** `test_too_few_huge_pages` fills a mount, and had expected the wrong advice. The advice for a node has no test.
