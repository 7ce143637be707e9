# A restarted source asked a dead VMM to pause for ever

**Fixed.** Cost: none.

Found by the audit. The agent used a whole core, the last scan never ran, and no command ended the move.

**Cause.** The task to pause stood for as long as the agent had no state.

**Fix.** It is not asked of a VMM that has gone. The simulator finds the old bug as `dead_vmm_is_asked_for_ever`.

**Test.** `test_a_restarted_source_does_not_ask_a_dead_vmm_to_pause_for_ever`.
