# A VM was lost with a state that no agent had read

**Fixed.** Cost: one more copy of the VM's state in the blackout, which was not measured. `pageferry_detach()` waits for a pause that is under way. A VMM that is running keeps the library that it started with.

Found by an independent tester, in two ways. The agent was killed while the VMM saved the VM, and the VMM a second later: the keeper had all memory, and the next agent said LOST. And with no fault at all, a VMM that detached just after its `save` lost the VM, though `pageferry.h` says that it moves on.

**Cause.** Only the agent put the state into the ledger. And a detach closed the socket while the callback thread was still to answer.

**Fix.** The library writes the state into the ledger before it answers, at a place that the ledger names. An agent looks there once the VMM has gone. A detach lets that answer go first.

**Tests.** `test_a_state_that_no_agent_has_read_outlives_its_vmm` and `SourceTest.ADetachLetsASaveThatIsUnderWayAnswerFirst`. The simulator's VMM does the same. The model's does not, and so allows a loss here that the code avoids.
