# The chaos blamed a handover that its faults had left no time

**Fixed.** Cost: none to pageferry. The fault was the checker's.

Found while replaying the seed of [another bug](../ownership/stalled-vmm-revived-a-move.md): 13 of 137 replays on a crowded machine failed with "the handover took over 5.00 s". The VM ran on at the source, as is promised for that case.

**Cause.** Faults on one host take turns, and a VMM stays stalled while its fault waits for its turn. A restarted agent now waits up to a second for such a VMM before it lists its VMs, and the lab waits for that list. So a stall that was drawn as 20 ms lasted through three restarts, and all of the pause. The checker took it for granted that faults are shorter than the pause's timeout.

**Fix.** The record has the times at which an agent was down or stopped, or a VMM stalled. The checker accepts that timeout only if these left less than half a second of the five. The faults, their timing and the seeds are as they were. Not waiting for the list would have shortened the stalls again, but the long ones found a real bug.

An independent reviewer agreed that the checker had been wrong, but found the first cure less strict: an agent that took 20 s to start, or to list its VMs, was excused too. Those two times are now bounded, as that reviewer advised.

**Test.** `test_but_not_if_an_agent_was_slow_to_start` and `test_a_handover_may_time_out_only_if_faults_have_left_it_no_time` in [test_chaos.py](../../../tests/lab/test_chaos.py).
