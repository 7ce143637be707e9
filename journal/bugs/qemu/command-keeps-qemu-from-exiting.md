# A command of the adapter's keeps QEMU 7.2 from exiting

**Fixed.** Cost: none.

Foreseen by reading, and then shown: of 657 QEMUs that got SIGTERM as they started, 4 had not exited after 5 s. Nor had 1 of 10 that got it as a pause began, and such a move does not end.

**Cause.** By its source, QEMU's `monitor_cleanup()` sleeps in one loop while the command that has just come in waits for another to turn.

**Fix.** While the adapter waits for an answer, it wakes that loop now and then. None of 773 hung.

**What failed.** A first draft also did so while it waited for the greeting. That can crash a QEMU that is slow to start, and has no loop yet.

**Test.** [test_qemu_exit.py](../../../tests/qemu/test_qemu_exit.py). It has to win a race, so it tries 30 times.
