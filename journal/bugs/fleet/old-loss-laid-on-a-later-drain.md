# A drain called a VM lost that it had moved

**Fixed.** Cost: a claim lists the VM's earlier moves.

Found by an independent tester of the operator's side.

**How it showed.** A VM had once been lost between two hosts, and was booted afresh. The planner failed over while a later drain moved it the same way. That said `LOST`, and exited with 13.

**Cause.** The destination retold its old record, and any claim with the same VM and hosts was taken for its own.

**Fix.** A claim notes which endings were known when it was made.

**Tests.** `Drain.LaysNoEarlierLossOnALaterMoveOfThatName`.
