# One poisoned page killed the source's agent, and every agent after it

**Fixed.** Cost: that VM's memory is read through its file from then on, which is slower. In postcopy the page itself is lost, and nothing can bring it back.

Found by the audit. A memory error in a VM's page raised SIGBUS in the agent that read it. Each new agent picked the move up and read it again, so all other VMs of the host waited too.

**Cause.** The handler covered only a page that is missing, and not one that is poisoned.

**Fix.** It covers both, for guest memory. The read from the file then fails. While the VM can still stay, that fails the move, and the VM runs on. After that the status names the page,
and other VMs are served. A poisoned page of a ledger or of the log's masks still ends the agent, on purpose: zeros in their place would hide writes.

**Test.** The two cases of a poisoned page in [test_refused_pages.py](../tests/test_refused_pages.py). The error is acted out by a preloaded library, which raises the kernel's signal and
fails the read. No real page was poisoned.
