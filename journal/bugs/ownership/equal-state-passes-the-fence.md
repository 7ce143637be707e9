# A stale copy passes the fence when the VM saves the same state again

**Partly fixed.** Cost: none.

Found by an independent tester, with a VMM whose state is all in guest memory. A copy was refused after a wrong `take-over`. At the VM's next move it started by itself, and the rightful copy was refused.

**Cause.** A destination looked its entry up by the digest at each try, and found the latest pause with that state.

**Fix.** It takes its entry's number at the first look that finds the digest, and goes by that from then on.

**What is left.** A state that is first loaded, as by a `retry`, during a later pause with the very same bytes is taken for that pause. Its destination then has the same bytes and reads the same mark as that pause's rightful one, so no rule on those can tell the two apart. These were weighed:
- To refuse a digest that also has a stale entry would refuse every second move of a VMM whose state never changes.
- To let the first load claim the entry would give it to the stale state whenever that is quicker, and bar a true `retry`.
- The entry's number could travel with the state. But the library of 17adea34 hands every byte to its VMM's `load`, and version 9 of the wire has no other field for it. This has to wait for the next version.

A VMM avoids the bug by saving anything that differs between pauses, such as a clock. QEMU does.

**Tests.** `test_nor_when_the_vm_saves_the_same_state_again` in [test_fence_memory.py](../../../tests/test_fence_memory.py), and `ALaterPauseWithTheSameStateMakesNoCopyFresh`. `test_a_stale_state_is_not_taken_for_a_later_one_with_the_same_bytes` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
