# A state that came late went with the agent

**Fixed.** Cost: none that was measured. The task thread looks for that answer whenever it wakes in a resume.

Found by ourselves, by reading, and then reproduced. A move was cancelled while the VMM saved the VM. The state came, and the VMM died before it had resumed the VM. The source [kept the VM](dying-vmm-was-given-the-vm-back.md), and its next agent said LOST.

**Cause.** Only an answer that came in time was put into the ledger. That went unnoticed because the library [writes the state there itself](saved-state-that-no-agent-read.md). It cannot if the ledger is an older agent's or memory is short, and an older library does not.

**Fix.** The state is kept as soon as it is taken, and a late one is taken as it comes, and not only once the VMM has died.

**Test.** `test_a_state_that_comes_after_the_move_has_failed_outlives_the_agent`.
