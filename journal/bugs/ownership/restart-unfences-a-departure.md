# A restart in the pause records a fenced VM as one without a fence

**Fixed.** No cost.

The source's agent was restarted in the pause. The move completed, but a later failover to that host needed an operator's word, in 4 of 10 such moves.

**Cause.** The new agent repeats the pause, and writes the record of the departure again before the VMM has answered `AskFence`. "Untold" counted as "no fence", and replaced the answer that the first agent had written. A question that a broken connection had lost replaced an answer too.

**Fix.** Only an answer changes the verdict in a move's own record, and a lost question leaves the last answer standing.

**Not built.** To correct the record to "fenced" at the move's end. Every first pause follows an answer, so it would serve only an agent that dies twice, and the error is then on the safe side.

**Test.** `test_a_restart_in_the_pause_keeps_what_the_vmm_told_of_its_fence` in [test_ways_of_vms.py](../../../tests/fleet/test_ways_of_vms.py). It holds the VMM in its save, which makes the race certain.
