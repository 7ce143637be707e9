# A VM that its tenant powered off in precopy was called lost

**Fixed.** Cost: one word of the ledger, and one function of the C API.

Found by trying what tenants do during a drain. A guest that powered off in precopy, or a `virsh destroy`, ended the move as `lost`. That raised a critical alert, failed the drain with 13, paused a rollout, and had the runbook tell an operator to boot a VM that its tenant had turned off.

**Cause.** The agent saw only that the VMM had exited, which is also what a crash looks like.

**Fix.** QEMU calls its shutdown notifiers for a guest's power-off, a `quit` and a SIGTERM, and for no crash. The adapter passes that to `pageferry_note_shutdown()`, which writes a word in the ledger, and takes it back if the VM starts again, as in libvirt's reboot. A source whose VMM exits before the pause with that word set ends the move as `cancelled`, with `shut_down`. A move by QEMU's own migration gets the same ending from [its record](../../decisions/facts-from-qemu.md).

**Not chosen.**
- A new outcome. Planners and scripts of the last release would not know it, and `cancelled` already counts against no rollout.
- A message to the agent. The core asks the kernel whether the VMM has exited, and may learn that before the message has been read.
- The exit status. The agent is not the VMM's parent, and under libvirt nobody is.

**What stays.** A shutdown [before the move](power-off-before-a-move-was-called-lost.md) or [from the pause on](power-off-in-postcopy-is-called-lost.md) was mended later. If the agent is down as the VM is shut down, the ledger goes with the VMM, and the move waits for `abandon` as it does after a crash. We had guessed that a keeper would bring it, but one counts only from the pause. A QEMU that was started under 7d03e6b5 notes nothing.

**Tests.** `test_a_power_off_in_precopy_is_no_loss` and the three after it, in [test_run_state.py](../../../tests/qemu/test_run_state.py).
