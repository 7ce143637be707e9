# The keeper of a move that an older agent began had no state

**Fixed.** Cost: one more descriptor for such a move, and a flag in the keeper's first message.

Found by ourselves, in [the keeper](restart-drops-the-only-copy.md). After an upgrade from 95c73a8 in mid-move, the VM was lost if its VMM died in the pause and the agent restarted before the destination had loaded it.

**Cause.** The state lies behind the ledger, and an older ledger's file has no room there and is sealed against growing.

**Fix.** The agent makes a second file for it, the annex, which the keeper holds and brings to the next agent. While the VMM lives, a restarted agent asks it for the state again.

**What is left.** An agent that starts after the handover does not ask, so such a move then has no second attempt. What the older agent alone held when it was stopped went with it.

**Test.** `test_the_state_is_kept_though_an_older_agent_made_the_ledger`.
