# Zeroing 1 GiB pages for one VM stalled the faults of another

**Partly fixed.** No page is begun while another arriving VM may fault, within the bounds below.

Found by an independent test.

**How it showed.** A VM on 2 MiB pages was in postcopy while VMs on 1 GiB pages were ordered to the same host. Its slowest fault rose from 2.5 ms to between 30 and 106 ms, of which the agent reported less.

**Cause.** `PageAllocator` zeroes on four threads, and did not yield to a postcopy. The faults probably wait for hugetlb's hashed fault mutex, which the kernel holds while it zeroes a page. That was not traced in the kernel, but the stalls go when the zeroing does.

**Fix.** `ZeroingTurns` makes each page of 1 GiB wait while another arriving VM has announced its pause, is paused, or is in postcopy. A move that is in line also waits for one whose long passes are over. [The decision](../../decisions/faults-wait-for-nobody-else.md) has the figures.

**Cost.** Such a VM's precopy stands still meanwhile, where it had a sixteenth of the link.

**What is left.**
- Up to four pages that were begun just before the pause are finished during it.
- No VM is starved, so zeroing goes on beside a postcopy that has got no further for 10 s, or has outlasted 10 s and eight times its VM's time on the wire. A VM that is paused itself, as for a `retry`, waits for none.
- A source maps all pages of a leaving VM, and the kernel then zeroes those that the guest has never touched. That does not yield. It takes a VM on 1 GiB pages without preallocation, on a host that also receives one.

**Tests.** `Limits.NoGiganticPageIsZeroedDuringAnotherVmsPostcopy` and `Limits.APostcopyThatCrawlsDoesNotKeepGiganticPagesFromBeingZeroed` run the driver in the simulator. `ZeroingTurnsTest` has each bound.
