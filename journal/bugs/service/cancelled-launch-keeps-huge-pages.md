# A cancel during the launch left a named file's huge pages reserved

**Fixed.** Cost: that file has no length for a moment, so a discarded VMM that touches its memory just then ends by `SIGBUS`. A file of which the VM has only a part keeps its reserve.

Found by an independent tester. QEMU's `mem-path` names a file on hugetlbfs, and the move is cancelled while that QEMU starts. It was discarded and exited, but the file kept all its pages.
A move that ended after it had claimed a VMM, and before it had allocated all pages, did the same.

**Cause.** `mmap` reserves the pages for the file. A VMM that no move wanted was only told to end, and a punch frees no page that was reserved and never allocated.

**Fix.** Discarding a VM's memory cuts a named file of huge pages to nothing, and gives it its length back, if the VM has all of it and some is not allocated. For a VMM that no move wants, that is done only to a file which holds nothing.

**A failed attempt.** The first cure discarded all memory of such a VMM, unless another attached VMM had its file. The library [locks the file](../security/an-incoming-vmm-emptied-a-file-in-use.md), but two VMMs with the very same open file pass that lock. A reader of the change saw that the other may not be attached.

**Tests.** `test_a_cancel_during_the_launch_frees_a_named_files_huge_pages`, and the two after it in [test_launched.py](../../../tests/handover/test_launched.py).
