# A drain succeeded over a domain that QEMU's own migration had lost

**Fixed.** Cost: a move by `virsh migrate` whose end the agent cannot hear now counts as a possible loss, and pauses a rollout.

Found by an independent tester.

**How it showed.** With no `libvirt.migrate_command`, an operator moved a domain with private memory off a draining host. The destination's QEMU died in postcopy. `pageferry list` said `unknown`, but `drain` exited with 0 and the rollout ran on.

**Cause.** The agent reported only the moves that it had carried or ordered.

**Fix.** It reports the others too, in the form that a planner of 17adea34 already reads.

**What stays.** No agent hears of a `virsh migrate` of a domain that has another emulator.

**Tests.** `test_a_drain_tells_of_a_domain_that_qemus_own_postcopy_has_lost` and `test_a_drain_succeeds_once_virsh_has_had_qemu_move_its_domain` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
