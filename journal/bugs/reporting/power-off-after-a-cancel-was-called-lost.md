# A guest that powered off after a cancelled pause was called lost

**Fixed.** No cost.

Found by an independent tester, 3 times of 3. A move was cancelled in the pause, and the source's agent was killed. QEMU resumed the guest, which later powered off. The next agent said "LOST", and that the VMM had "exited before it had resumed the VM".

**Cause.** No agent had heard the answer to the resume. `SourceHandover::handle_vmm_gone` passed over the note of a shutdown for any VM that had been saved, since a manager may end such a VMM in favour of the other copy.

**Fix.** The note also counts once the VMM has written in the ledger that it has begun to run the VM again.

**Test.** `Stages.AVmThatIsShutDownAfterAResumeThatNoAgentHeardIsNotLost`.
