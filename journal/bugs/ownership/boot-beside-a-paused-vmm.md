# A VM that is booted beside its own paused VMM, while the agent is down, runs twice

**Fixed.** Cost: such a boot fails until the agent is back, or that VMM has gone.

Found by an independent tester. The source's agent was killed in the pause, and its QEMU lived on. A second QEMU of that name was started there, found no agent, left its note and ran. The next agent handed the first copy over.

**Cause.** A note counts only once the move's own VMM has gone or has handed over. Until then that VMM owns the VM, and a name proves too little to end its copy. An agent would have refused the boot.

**Fix.** The library refuses it too. It could not tell a living VMM from the keeper of a dead one, beside which a boot is allowed, so the notice now has the VMM's process id and time of birth.
A second lock, held by the VMM alone, would also have worked across pid namespaces. But the VMMs that are running have the released library, and would not hold it.

A boot by the released library, or from another pid namespace, is not refused. [The fence](../../decisions/fence.md) stops the paused copy in the second case.

**Test.** `test_a_boot_beside_a_paused_vmm_is_refused_without_an_agent` in [test_qemu_early_boots.py](../../../tests/qemu/test_qemu_early_boots.py).
