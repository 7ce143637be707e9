# A VM that is booted beside its own paused VMM, while the agent is down, runs twice

**Open.** It was found too late for a cure to be tried and tested.

Found by an independent tester. The source's agent was killed in the pause, and its QEMU lived on. A second QEMU of that name was started there, found no agent, left its note and ran. The next agent handed the first copy over.

**Cause,** by reading. A note counts only once the move's own VMM has gone or has handed over. Until then that VMM owns the VM, and a name proves too little to end its copy. An agent would have refused the boot.

**What might cure it.** The library could refuse such a boot itself. But it cannot tell a living VMM from the keeper of a dead one, beside which a boot is allowed, so the notice of the move would have to say which it is.

**Test.** `test_a_noted_boot_beside_a_paused_vmm_does_not_run_twice` in [test_qemu_early_boots.py](../../../tests/test_qemu_early_boots.py) is expected to fail.
