# A cancel during the launch left a named file's huge pages reserved

**Fixed.** Cost: that file has no length for a moment, so a discarded VMM that touches its memory just then ends by `SIGBUS`. A file of which the VM has only a part keeps its reserve.

Found by an independent tester. QEMU's `mem-path` names a file on hugetlbfs, and the move is cancelled while that QEMU starts. It was discarded and exited, but the file kept all its pages.
A move that ended after it had claimed a VMM, and before it had allocated all pages, did the same.

**Cause.** `mmap` reserves the pages for the file. A VMM that no move wanted was only told to end, and a punch frees no page that was reserved and never allocated.

**Fix.** Such a VMM's memory is discarded too. And discarding cuts a named file of huge pages to nothing, and gives it its length back, if the VM has all of it and some is not allocated.

**A wrong argument.** This page used to say that the agent cannot know that no other VM has the file. But the library [locks it](../security/an-incoming-vmm-emptied-a-file-in-use.md) for as long as the agent has it open, and an incoming VMM has emptied it already.
Only two VMMs that are given the very same open file pass that lock, so the agent also leaves a file alone that another attached VMM has.

**Tests.** `test_a_cancel_during_the_launch_frees_a_named_files_huge_pages`, and the two after it in [test_launched.py](../../../tests/test_launched.py).
