# A host that refused a page of a memfd killed the VMM, or had stale bytes delivered

**Fixed.** Cost: one `madvise` for each chunk that precopy reads for the first time, in place of a page fault for every fourth. A source has its bitmaps (about 50 MiB for 768 GiB) before `migrate` answers.

Found by the audit. The ledger and the dirty log's masks are sparse memfds, and with `vm.overcommit_memory=2` a host at its limit answers a first touch with SIGBUS.
For the masks that ended the running VM. For the ledger the agent's handler put private zeros in its place and went on: the move said `completed`, and the guest found 64 stale blocks.

**Cause.** Nothing had those pages before it touched them, and nobody asked whether the ledger's mapping was intact.

**Fix.** Each page is had by a call that can fail, before it is touched: the header as the ledger is made, the bitmaps before the VMM sees them, a chunk's fingerprints before
the first is written, and the masks before the log starts. Without masks the move does without the log. Otherwise it is refused or fails, and the VM runs on. Nothing is
allocated after the pause. A batch of precopy is not sent if the ledger's mapping has broken all the same.

**Not taken.** Allocating every memfd whole lets one hello of a peer take 1.5 GiB, and makes a thin VM pay for all its fingerprints. A test guards against the first.
A first try left the source's bitmaps to the preparing task, but the core looks at them as it is made.

**Test.** [test_refused_pages.py](../../../tests/transfer/test_refused_pages.py). The sysctl is the whole machine's, so the tests put the memfd on a full tmpfs, where the kernel fails in the same way.
