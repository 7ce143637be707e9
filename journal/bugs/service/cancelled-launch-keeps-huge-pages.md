# A cancel during the launch leaves a named file's huge pages reserved

**Open.** The last release has it too.

Found by an independent tester. QEMU's `mem-path` names a file on hugetlbfs, and the move is cancelled while that QEMU starts. It is discarded and exits, but the file keeps all its pages.

**Cause.** `mmap` reserves the pages for the file. A VMM that no move wants is only told to end, and a punch would free no page that was reserved and never allocated.

**Why the plain cure was not taken.** Only truncating the file frees those. But a VMM that is left over may share its file with the one that has the VM, as after two launches by a daemon, and that VM would be lost. The agent would first have to know that nobody else maps it.

**Test.** `test_a_cancel_during_the_launch_frees_a_named_files_huge_pages` is expected to fail.
