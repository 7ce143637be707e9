# Zeroing 1 GiB pages for one VM stalls the faults of another

**Open.** No fix has been tried.

Found by an independent test, whose figures these are. They were not measured again.

**How it shows.** A VM on 2 MiB pages is in postcopy while VMs on 1 GiB pages are ordered to the same host. Its slowest fault rose from 2.5 ms to between 49 and 106 ms, and its p99 from 1.6 ms to between 6.5 and 18 ms. The agent reported at most 18 ms, so `status` misses most of it.

**Cause.** `PageAllocator` zeroes on four threads, and does not yield to a postcopy. The faults probably wait for hugetlb's hashed fault mutex, which the kernel holds while it zeroes a page. That was not traced.

**A fix to try.** Zero no 1 GiB page while another VM on the host is paused or in postcopy, unless a paused VM needs that page. The source's prefaulting of untouched pages may need the same rule.

**Test.** There is none. The bug shows only as a time, on quiet cores and with several free 1 GiB pages. Since the cause is a guess, no count is known that would fail exactly while the bug is there.
