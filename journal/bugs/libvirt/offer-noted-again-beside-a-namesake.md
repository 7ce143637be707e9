# A restarted agent noted an offer again for a moment, though it knew of a namesake

**Fixed.** Cost: none.

Found by a run of the whole suite. `test_nor_if_its_agent_was_away_at_that_start` found the note of the offer after the agent had said that another domain of that name had been started. An agent that was killed in that moment would have left a note by which the next might hand the VM over.

**Cause,** by reading. Each agent writes the note once, and looked for a known namesake only afterwards, to remove it again.

**Fix.** It looks before it writes, too.

**Test.** That one, in [test_libvirt_handover.py](../../../tests/libvirt/test_libvirt_handover.py). It meets the race only by chance, and the failure was not reproduced.
