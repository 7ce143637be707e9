# An external BMC's watchdog could fire in a cut

**Fixed.** It was found by reading, and no reset was staged.

**Cause.** The adapter holds a watchdog's timer until all memory has arrived. The timer of `ipmi-bmc-extern` is in another process.

**Fix.** A VM with that device stays, and a dry run says why. The move is refused and not the start, since such a VM has booted under `pageferry run` so far.

**Not chosen.** To allow it a move without postcopy. A VMM cannot tell the agent so, and the device is rare.

**Test.** `tests/qemu/test_qemu_obstacles.py`.
