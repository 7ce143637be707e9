# Finding a VM's verdict kept QEMU 7.2 from exiting

**Partly fixed.** Cost: one wake of QEMU's main loop for each 100 ms that a command of ours goes unanswered.

A test of the fence waited two minutes for a QEMU that it had sent SIGTERM. It looked like load. But a loop that boots a QEMU and ends it at once hung 8 times in 175, on a crowded machine.

**Cause.** The main thread slept in `monitor_cleanup()`. That waits for the monitor's dispatcher on one event loop, while a command that has just come in needs the other to turn.
Any client can cause this, and the adapter now sends a burst of commands just after a boot, to find [the verdict](../../decisions/verdicts.md).

**Fix.** The adapter wakes the main loop while it waits for an answer. None of 1,027 then hung, and all exited with 0.
To send no command after a shutdown request would have left the one that is on its way.

**What is left.** A reader saw that it also wakes while it awaits the greeting. `qemu_notify_event()` checks the loop's context, which is set just before the handler that it then uses. It should wake only after the greeting.

**Test.** [test_qemu_exit.py](../../../tests/test_qemu_exit.py), which meets the race only by chance.
