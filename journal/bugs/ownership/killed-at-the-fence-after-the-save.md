# A source's VMM that was killed at the fence, after its save, lost the VM

**Fixed.** Cost: one word of the ledger, five small system calls in the pause, and one function of the C API. The VM waits for `retry`, and no fence guards that copy. It needs today's agent and library.

Found by an independent tester. The VM was paused and saved, and the library waited for hanging storage. The VMM was killed, and the move was `lost`.

**Cause.** `Steps::pause_and_save` left the state in the ledger only once the mark had its digest.

**Fix.** The state goes into the ledger first, with its size in a word of its own until the mark has the digest. A source that finds only that leaves its attempt, and asks for `retry or abandon`, "and no fence guards it". The last release's agent does not know the word, and finds no state, as before. QEMU's adapter has its own fence inside `save`, so it calls `pageferry_state_keep()` before it waits. A state that the fence finds stale is withdrawn.

**Why the two were not just swapped.** The keeper would send a copy that no mark names, and no boot elsewhere could make that stale.

**What stays.** That is still so after the `retry`, which then rests on the operator's word alone. The copy's entry in the mark has a number, but only the state's own bytes travel to the next VMM.

**Tests.** [test_killed_at_the_fence.py](../../../tests/fence/test_killed_at_the_fence.py).
