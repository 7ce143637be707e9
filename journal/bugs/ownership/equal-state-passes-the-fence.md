# A stale copy passes the fence when the VM saves the same state again

**Partly fixed.** Cost: none.

Found by an independent tester, with a VMM whose state is all in guest memory. A copy was refused after a wrong `take-over`. At the VM's next move it started by itself, and the rightful copy was refused.

**Cause.** A destination looked its entry up by the digest at each try, and found the latest pause with that state.

**Fix.** It takes its entry's number at the first look that finds the digest, and goes by that from then on.

**What is left.** A state that is first loaded, as by a `retry`, during a later pause with the very same bytes is taken for that pause. Telling them apart needs the number to travel with the state.

**Tests.** `test_nor_when_the_vm_saves_the_same_state_again` in [test_fence_memory.py](../../../tests/test_fence_memory.py), and `ALaterPauseWithTheSameStateMakesNoCopyFresh`. `test_a_stale_state_is_not_taken_for_a_later_one_with_the_same_bytes` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
