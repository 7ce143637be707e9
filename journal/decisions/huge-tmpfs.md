# A VM on huge tmpfs is collapsed once it has arrived

**Problem.** Memory on tmpfs is placed in blocks, and those mappings stay when the userfaultfd lets go. In a trial such a VM arrived with 0 to 13% of its memory mapped by huge pages.

| option | why not |
| --- | --- |
| Wait for khugepaged | Its defaults would take days for a large VM |
| Drop all mappings, and let the guest fault them in again | Every vCPU pays, and blocks that were allocated singly stay small |
| The agent calls `process_madvise()` | It needs a capability, and does not outlive the agent |
| **The library calls `MADV_COLLAPSE` after the ending** | Chosen, and the only one built |

It comes after the ending, since collapsing maps blocks that have not been placed. It has a thread of its own, which the next move stops. The same trial found 93 to 200 µs for each page with 16 pages a call, and 500 to 760 µs with one, under 300 busy threads or vCPUs.

`MADV_COLLAPSE` overrules the host's settings, and fills holes. So it is used only where the kernel calls the mapping `THPeligible`, and only on pages that have some data. A VM that was [not promised the holes in those](../bugs/transfer/thin-vm-swelled-on-huge-tmpfs.md) has only its whole pages collapsed.

**Test.** `test_what_the_guest_has_touched_is_mapped_by_huge_pages`.
