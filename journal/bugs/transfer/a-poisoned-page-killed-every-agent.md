# One poisoned page killed the source's agent, and every agent after it

**Partly fixed.** An error in a ledger's bitmaps still ends one agent. Cost: that VM's memory is read through its file from then on, which is slower. Each loan is copied once more. A restarted agent first reads a ledger's bitmaps, which are 50 MB for 768 GiB. In postcopy the page itself is lost, and nothing can bring it back.

Found by the audit. A memory error in a VM's page raised SIGBUS in the agent that read it. Each new agent picked the move up and read it again, so all other VMs of the host waited too.

**Cause.** The handler covered only a page that is missing, and not one that is poisoned.

**Fix.** It covers both, for guest memory. The read from the file then fails. While the VM can still stay, that fails the move, and the VM runs on. After that the status names the page,
and other VMs are served.

With lending, a loan is made from a copy that has been checked, and never from the zeros that stand in for a broken mapping.

A poisoned page of fingerprints, which are nearly all of a source's ledger, becomes one of zeros. No block has that fingerprint, so those blocks are sent again.
One of a ledger's bitmaps or header, or of the log's masks, still ends the agent that touches it, since it may be halfway through a step. That costs a restart, and the next agent reads the ledger before it touches it.
A source does without the page, and takes every chunk for sent. A destination that forgot what is settled would write over the guest's data, and without the header nobody knows who owns the VM. So that VMM is turned away, and all others are served.

**Failed attempts.** Independent testers broke the cure three times.
- At the *destination* the broken mapping was taken for a file that had shrunk, and the running VM was discarded. Now no frame settles anything there once the mapping has broken, the status says why, and both hosts keep what they have.
- That cure then let a destination take a VM though it had met the page in the pause, and could write no more. Before the handover the move now fails, and the VM stays.
- Once a vCPU asked for the bad page, each lane took it first, went down over it and took it again, so that no other fault was served. Now its chunk is withheld from the lanes, and tried twice a second.

**An attempt to spare that restart.** We let a page of a source's bitmaps become zeros in the running agent, as one of fingerprints does. The agent lived, and the move completed with 64 stale blocks:
it took a chunk that had become a hole for one that it had never sent. A signal handler cannot put right what a step has already read, and a destination cannot do without its page at all. So the restart stays.

**Test.** `test_a_poisoned_page_of_a_ledgers_bitmaps_ends_no_agent` is expected to fail, and shows those stale blocks under the attempt. The cases of a poisoned page in [test_refused_pages.py](../../../tests/transfer/test_refused_pages.py). The error is acted out by a preloaded library, which raises the kernel's signal and
fails the read. No real page was poisoned.
