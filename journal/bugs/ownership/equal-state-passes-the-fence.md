# A stale copy passes the fence when the VM saves the same state again

**Fixed.** That holds with today's agents and libraries at both ends. Cost: each save adds an entry, in the write that it made anyway.

Found by an independent tester, with a VMM whose state is all in guest memory. A copy was refused after a wrong `take-over`. At the VM's next move it started by itself, and the rightful copy was refused.

**Cause.** A destination looked its entry up by the digest, and found the latest pause with that state.

**The first fix** kept the entry's number from the first look. A state that was first loaded during the later pause, as by `retry`, still passed.

**The second.** Both agents write the move's id into a word of the ledger. The source puts 28 bits of it into the entry's number, and a destination passes over the entries of other moves. The library of 17adea34 finds them by the digest, as before.

**A wrong guess.** That the entry's number had to travel with the state, and so wait for the next version of the wire. The move's id travels already.

**Tests.** `test_a_stale_state_is_not_taken_for_a_later_one_with_the_same_bytes` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py), `test_nor_when_the_vm_saves_the_same_state_again` in [test_fence_memory.py](../../../tests/fence/test_fence_memory.py), and `NorAStateThatIsFirstLoadedThen`.
