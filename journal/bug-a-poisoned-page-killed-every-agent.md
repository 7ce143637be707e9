# One poisoned page killed the source's agent, and every agent after it

**Partly fixed.** Cost: that VM's memory is read through its file from then on, which is slower. In postcopy the page itself is lost, and nothing can bring it back.

Found by the audit. A memory error in a VM's page raised SIGBUS in the agent that read it. Each new agent picked the move up and read it again, so all other VMs of the host waited too.

**Cause.** The handler covered only a page that is missing, and not one that is poisoned.

**Fix.** It covers both, for guest memory. The read from the file then fails. While the VM can still stay, that fails the move, and the VM runs on. After that the status names the page,
and other VMs are served. A poisoned page of a ledger or of the log's masks still ends the agent, on purpose: zeros in their place would hide writes.

**Failed attempts.** Independent testers broke the cure three times.
- At the *destination* the broken mapping was taken for a file that had shrunk, and the running VM was discarded. Now no frame settles anything there once the mapping has broken, the status says why, and both hosts keep what they have.
  With lending the agent still ends, since a loan could otherwise be copied from the zeros that stand in for the mapping.
- That cure then let a destination take a VM though it had met the page in the pause, and could write no more. Before the handover the move now fails, and the VM stays.
- Once a vCPU asked for the bad page, each lane took it first, went down over it and took it again, so that no other fault was served. Now its chunk is withheld from the lanes, and tried twice a second.

**Test.** The five cases of a poisoned page in [test_refused_pages.py](../tests/test_refused_pages.py). The error is acted out by a preloaded library, which raises the kernel's signal and
fails the read. No real page was poisoned.
